PYTHON ?= python3
# pytest's own `auto` counts the machine's cores, not the ones that this process may use.
TEST_WORKER_COUNT = $(shell $(PYTHON) -c 'import os; print(min(24, len(os.sched_getaffinity(0))))')

# PyPI's PyTorch brings gigabytes of CUDA. pip prefers the CPU build of the same version on this page.
TORCH_CPU_LINKS = https://download.pytorch.org/whl/cpu/torch/
INSTALL_TORCH = install --quiet --no-deps --retries 0 --constraint constraints.txt --find-links $(TORCH_CPU_LINKS) torch

.PHONY: demo test lint test-lower-bounds

demo: .venv/installed
	.venv/bin/sheafmesh demo

test: .venv/installed
	.venv/bin/pytest --numprocesses $(TEST_WORKER_COUNT) --dist worksteal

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
	build/lower-bounds/bin/pytest --numprocesses $(TEST_WORKER_COUNT) --dist worksteal

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	.venv/bin/pip $(INSTALL_TORCH)
	.venv/bin/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@
