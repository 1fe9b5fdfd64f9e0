#!/usr/bin/python3
"""Prints the start latency of flockfork.fork, for comparison with the C API on the same pool.

    flockfork run -- bench/python_parent.py --clones 16 --size-mib 10

The hosts must share a clock, as those of a local pool do.
"""

import argparse
import json
import random
import time

import flockfork
from fork_figures import summarize_values


def measure_start_ms(clone_count: int) -> float:
    call_time = time.time()
    with flockfork.fork(clone_count) as cluster:
        return_time = time.time()
        cluster.wait_barrier()  # Keeps the commits from competing with the slowest start.
        if cluster.is_clone:
            cluster.commit_result(repr(return_time).encode())
    clone_times = [float(cluster.read_result(clone_id)) for clone_id in cluster.clone_ids]
    return 1000 * (max(return_time, *clone_times) - call_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clones", type=int, default=16)
    parser.add_argument("--size-mib", type=int, default=10, help="memory that the parent holds")
    parser.add_argument("--forks", type=int, default=20)
    options = parser.parse_args()
    blocks = [random.randbytes(1 << 20) for _ in range(options.size_mib)]
    latencies_ms = [measure_start_ms(options.clones) for _ in range(options.forks)]
    summary = summarize_values(latencies_ms)
    print(json.dumps({"size_mib": len(blocks), "start_latency_percentiles_ms": summary}))


if __name__ == "__main__":
    main()
