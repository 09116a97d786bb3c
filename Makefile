PYTHON ?= python3
ENGINE ?= sim
BIN := .venv/bin
export PATH := $(CURDIR)/.tools/bin:$(PATH)
# Tests start thousands of processes. Each would compile ackctl again, and start a BLAS thread for each core.
unexport PYTHONDONTWRITEBYTECODE
export OPENBLAS_NUM_THREADS := 1

# A test uses about one core on average. A quarter of the cores stays free for peaks (journal/decisions/test-suite-duration.md).
WORKER_COUNT ?= $(shell $(PYTHON) -c 'import os; print(max(2, len(os.sched_getaffinity(0)) * 3 // 4))')

# The servers of all workers would saturate one disk with fsyncs, so tests use memory if 16 GiB of it are free.
TEST_DIRECTORY ?= $(shell df --output=avail /dev/shm | awk 'END { print ($$1 > 2^24 ? "/dev/shm" : "/tmp") }')

# Runs an installer, and prints its output only if it fails.
run_quietly = output=$$($(1) 2>&1) || { printf '%s\n' "$$output" >&2; exit 1; }

.PHONY: demo test test-quick lint bench tools

demo: .venv/installed
	$(BIN)/ackctl lab run examples/demo.toml --engine $(ENGINE)

run_tests = TMPDIR=$(TEST_DIRECTORY) $(BIN)/pytest --numprocesses $(WORKER_COUNT) --dist load --maxschedchunk 1 $(PYTEST_ARGUMENTS)

test: lint tools
	$(run_tests)

test-quick: tools
	$(run_tests) --quick

bench: .venv/installed
	$(BIN)/python -m benchmarks $(BENCHMARKS)

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

tools: .venv/installed
	@$(call run_quietly,$(BIN)/python scripts/install_tools.py)

.venv/installed: pyproject.toml requirements-dev.txt
	@echo "Installing ackctl into .venv"
	@$(call run_quietly,$(PYTHON) -m venv .venv)
	@$(call run_quietly,$(BIN)/pip install --requirement requirements-dev.txt --editable .)
	@touch $@
