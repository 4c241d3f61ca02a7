"""Settings of the C library's allocator for processes that train. Only glibc has them."""

import ctypes
import os
import platform
import sys

# The parameter numbers of mallopt(3).
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
# The weight vectors of a large encoder are mapped, since they would fragment the heap (journal/memory.md).
_MAX_HEAP_BLOCK_BYTES = 16 * 2**20
# Each round replaces the buffer's arrays, whose sizes vary. In the heap they leave gaps that grow for hours.
_MAX_COMPACT_HEAP_BLOCK_BYTES = 2**20
_MAX_FREE_HEAP_BYTES = 256 * 2**20
_THREAD_CACHE_TUNABLE = "glibc.malloc.tcache_count"


def configure_allocator() -> None:
    """Let all threads reuse one heap for the activations of their passes. Call it before any thread starts.

    With a heap for each thread, each keeps the memory of its largest pass. With the default thresholds, every pass of a
    small CNN maps its activations anew, which takes a third of its time.
    """
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_ARENA_MAX, 1)
        set_option(_M_MMAP_THRESHOLD, _MAX_HEAP_BLOCK_BYTES)
        set_option(_M_TRIM_THRESHOLD, _MAX_FREE_HEAP_BYTES)


def set_heap_block_limit(has_compact_heap: bool) -> None:
    """Set the size from which blocks are mapped. A compact heap stays level, and adds a tenth to a job's CPU time."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_THRESHOLD, _MAX_COMPACT_HEAP_BLOCK_BYTES if has_compact_heap else _MAX_HEAP_BLOCK_BYTES)


def restart_without_thread_cache() -> None:
    """Run the process's command line again without the allocator's thread cache, unless that is already configured.

    The cache keeps the remainders of aligned blocks, so freed tensors do not merge, and the next of the same size does
    not fit. The heap of a CNN's passes is then twice as large (journal/memory.md). It is read only at the start.
    """
    tunables = os.environ.get("GLIBC_TUNABLES", "")
    if platform.libc_ver()[0] == "glibc" and _THREAD_CACHE_TUNABLE not in tunables:
        tunables = ":".join(filter(None, [tunables, f"{_THREAD_CACHE_TUNABLE}=0", "glibc.malloc.mxfast=0"]))
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {"GLIBC_TUNABLES": tunables})


def release_free_memory() -> None:
    """Return the heap's free pages to the kernel. A job's temporary vectors are larger than all that a node keeps."""
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim_heap(0)
