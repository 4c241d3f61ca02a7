"""The numeric environment of the tests. It must be set before NumPy or PyTorch is imported."""

import os
import platform

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

# Each library selects its kernels by CPU model, and training amplifies their rounding differences, so a seed alone
# does not define a simulation (journal/test-kernels.md). Set a variable to test another kernel.
PORTABLE_KERNEL_ENVIRONMENT = {
    "MKL_CBWR": "COMPATIBLE",
    "ATEN_CPU_CAPABILITY": "avx2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "OPENBLAS_CORETYPE": "Haswell",
}

os.environ.update(SINGLE_THREAD_ENVIRONMENT)  # Spinning BLAS threads starve parallel test workers.
if platform.machine() == "x86_64":
    os.environ.update(PORTABLE_KERNEL_ENVIRONMENT | os.environ)
