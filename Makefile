PYTHON ?= python3
# pytest's own `auto` counts the machine's cores, not the ones that this process may use.
TEST_WORKER_COUNT = $(shell $(PYTHON) -c 'import os; print(min(32, len(os.sched_getaffinity(0))))')
# tests/suite/scheduling.py forms the groups and orders them.
PYTEST_OPTIONS = --numprocesses $(TEST_WORKER_COUNT) --dist loadgroup --no-loadscope-reorder
COMPILE = .venv/bin/python -m compileall -qq -j $(TEST_WORKER_COUNT)

# PyPI's PyTorch brings gigabytes of CUDA. pip prefers the CPU build of the same version on this page.
TORCH_CPU_LINKS = https://download.pytorch.org/whl/cpu/torch/
INSTALL_TORCH = install --quiet --no-compile --no-deps --retries 0 --constraint constraints.txt --find-links $(TORCH_CPU_LINKS) torch

.PHONY: bytecode demo test release-check lint test-lower-bounds

demo: .venv/installed
	.venv/bin/sheafmesh demo

test: bytecode
	.venv/bin/pytest $(PYTEST_OPTIONS)

# Also runs the tests of tests/suite/release_check.txt, and reduces no test's training.
release-check: bytecode
	.venv/bin/pytest $(PYTEST_OPTIONS) --release-checks --full-training

# Under PYTHONDONTWRITEBYTECODE, each process that a test starts would otherwise compile the package, for a second,
# and each worker all tests.
bytecode: .venv/installed
	$(COMPILE) src audit benchmarks tests
	-.venv/bin/python tests/suite/compile_tests.py

lint: .venv/installed
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

# Runs the tests with each dependency but PyTorch at the lowest version that pyproject.toml allows.
test-lower-bounds:
	$(PYTHON) -m venv --clear build/lower-bounds
	sed -n 's/^    "\([a-z0-9-]*\)>=\([0-9.]*\)",$$/\1==\2/p' pyproject.toml | cat - constraints.txt > build/lower-bounds.txt
	build/lower-bounds/bin/pip $(INSTALL_TORCH)
	build/lower-bounds/bin/pip install --quiet --constraint build/lower-bounds.txt --editable '.[dev]'
	build/lower-bounds/bin/pytest $(PYTEST_OPTIONS)

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	.venv/bin/pip $(INSTALL_TORCH)
	.venv/bin/pip install --quiet --no-compile --constraint constraints.txt --editable '.[dev]'
	@# pip would compile on one core. Like pip, this ignores the files that are for other versions of Python.
	$(COMPILE) .venv/lib || true
	touch $@
