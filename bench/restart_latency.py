#!/usr/bin/env python3
"""Prints, for each kind of failure, the seconds until a lost clone answers from another host.

Each trial starts a local pool with one fork, and kills a clone's host together with the second
host that the case names. Needs PYTHONPATH=tests.
"""

import argparse
import json
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from local_pool import LocalPool, wait_until
from scripted_fork import ScriptedFork

CLONE_COUNT = 3
HOST_COUNT = 7


def find_store_leader(fork: ScriptedFork) -> str:
    def is_leader(store: str) -> bool:
        output = fork.pool.run_etcdctl(store, "endpoint", "status", "--write-out=json")
        status = json.loads(output)[0]["Status"]
        return bool(status["leader"] == status["header"]["member_id"])

    return next(filter(is_leader, ["store0", "store1", "store2"]))


def find_idle_host(fork: ScriptedFork) -> str:
    details = fork.inspect_fork()
    used_hosts = {member["host"] for member in details["members"]} | {*details["memory_servers"]}
    return random.choice(sorted({f"host{index}" for index in range(HOST_COUNT)} - used_hosts))


SECOND_HOST_FINDERS: dict[str, Callable[[ScriptedFork], str]] = {
    "none": lambda fork: "",
    "idle_host": find_idle_host,
    "standby": lambda fork: str(fork.inspect_fork()["memory_servers"][1]),
    "etcd_leader": find_store_leader,
}


def measure_restart(pool: LocalPool, find_second_host: Callable[[ScriptedFork], str]) -> float:
    fork = ScriptedFork(pool, CLONE_COUNT)
    wait_until(lambda: len(fork.inspect_fork()["memory_servers"]) == 2)
    victims = ",".join(filter(None, [fork.get_member(1)["host"], find_second_host(fork)]))
    time.sleep(1 + random.random())  # A random phase of the lease renewals and heartbeats.
    # A paused host, like one without power, resets no connection.
    pool.inject_fault(victims, "pause")
    fault_time = time.monotonic()
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "attempt 0") == (2, "")
    return round(time.monotonic() - fault_time, 2)


def run_trial(case_name: str) -> float:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        pool = LocalPool(Path(directory))
        try:
            pool.start_pool(HOST_COUNT)
            return measure_restart(pool, SECOND_HOST_FINDERS[case_name])
        finally:
            pool.stop_pool()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=5, help="for each case")
    trial_count = parser.parse_args().trials
    for case_name in SECOND_HOST_FINDERS:
        print(json.dumps({case_name: [run_trial(case_name) for _ in range(trial_count)]}))


if __name__ == "__main__":
    main()
