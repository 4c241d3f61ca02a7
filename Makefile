PYTHON ?= python3
# pytest's own `auto` counts the machine's cores, not the ones that this process may use.
TEST_WORKER_COUNT = $(shell $(PYTHON) -c 'import os; print(min(8, len(os.sched_getaffinity(0))))')

.PHONY: demo test lint

demo: .venv/installed
	.venv/bin/sheafmesh demo

test: .venv/installed
	.venv/bin/pytest --numprocesses $(TEST_WORKER_COUNT)

lint: .venv/installed
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@
