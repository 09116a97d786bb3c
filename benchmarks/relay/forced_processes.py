"""A relay that starts every process that its grant permits, also on a machine without an idle core."""

import sys

from ackctl.relay import tls_offload, worker_pool
from ackctl.relay.__main__ import run_relay
from ackctl.relay.fork_server import serve_requests

COMMAND = (sys.executable, "-m", "benchmarks.relay.forced_processes")

if __name__ == "__main__":
    tls_offload.MAX_LOOP_UTILIZATION = worker_pool.MIN_WORKER_LOAD = worker_pool.SAMPLE_CPU_SECONDS = 0.0
    worker_pool.TARGET_UTILIZATION = 1e-9
    worker_pool.IDLE_TIMEOUT = 3600.0
    serve_requests(run_relay)
