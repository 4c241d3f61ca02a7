"""Settings of threads. BLAS reads its environment variables when NumPy or PyTorch is first imported.

The matrices are small, so more threads only add latency and oversubscribe the cores. They also do not survive a fork,
and they make floating-point sums depend on the thread count.
"""

SINGLE_THREAD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
