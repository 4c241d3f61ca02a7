"""One BLAS thread per process: the matrices are small, and spinning threads starve parallel test workers."""

import os

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
