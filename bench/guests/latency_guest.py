"""The Python parent of bench/interface_latency.py, and the counterpart of latency_guest.cc.

Usage: latency_guest.py SIZE_MIB CLONE_COUNT
"""

import random
import sys
import time

import flockfork

IDLE_SECONDS = 0.3


def main() -> None:
    size_mib, clone_count = map(int, sys.argv[1:])
    data = random.randbytes(1 << 20) * size_mib
    call_time = time.time()
    with flockfork.fork(clone_count, timeout=30) as cluster:
        latency_ms = 1000 * (time.time() - call_time)
        time.sleep(IDLE_SECONDS)
        if cluster.is_clone:
            cluster.commit_result(repr(latency_ms).encode())
    del data
    print(latency_ms, *(float(cluster.read_result(clone_id)) for clone_id in cluster.clone_ids))


if __name__ == "__main__":
    main()
