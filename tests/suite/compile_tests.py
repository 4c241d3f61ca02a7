"""Writes the bytecode of the tests with pytest's rewritten assertions, on all cores.

Each worker of a parallel run would otherwise rewrite every module itself, which is nearly half of its collection.
pytest has no public function for this. It verifies the cache against the source, and `make` ignores a failure here.
"""

from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from _pytest.assertion import rewrite

TESTS_DIRECTORY = Path(__file__).resolve().parents[1]


def write_bytecode(path):
    source_hash, code = rewrite._rewrite_test(path, config=None)
    (cache_directory := rewrite.get_cache_dir(path)).mkdir(parents=True, exist_ok=True)
    rewrite._write_pyc(
        SimpleNamespace(trace=print), code, source_hash, cache_directory / (path.stem + rewrite.PYC_TAIL)
    )


if __name__ == "__main__":
    with ProcessPoolExecutor() as executor:
        list(executor.map(write_bytecode, sorted(TESTS_DIRECTORY.rglob("test_*.py")), chunksize=4))
