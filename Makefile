PYTHON ?= python3

.PHONY: demo test lint

demo: .venv/installed
	.venv/bin/sheafmesh demo

test: .venv/installed
	.venv/bin/pytest --numprocesses auto --maxprocesses 8

lint: .venv/installed
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@
