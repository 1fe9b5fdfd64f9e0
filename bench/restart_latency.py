#!/usr/bin/env python3
"""Prints, for each kind of failure, the seconds until a lost clone is restored on another host,
and until a fork that is requested at the moment of the failure has started.

Each trial starts a local pool with one fork, and stops a clone's host and the further nodes that
the case names. A stopped node, like one without power or behind a partition, resets no connection.
Needs PYTHONPATH=tests.
"""

import argparse
import json
import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from local_pool import LocalPool, wait_until
from scripted_fork import ScriptedFork

CLONE_COUNT = 3
HOST_COUNT = 12
SECOND_PARENT_HOST = "host1"  # Drained until the fault, so that it has no other role.


def find_store_leader(fork: ScriptedFork) -> list[str]:
    def is_leader(store: str) -> bool:
        output = fork.pool.run_etcdctl(store, "endpoint", "status", "--write-out=json")
        status = json.loads(output)[0]["Status"]
        return bool(status["leader"] == status["header"]["member_id"])

    return list(filter(is_leader, ["store0", "store1", "store2"]))


def find_idle_hosts(fork: ScriptedFork) -> list[str]:
    details = fork.inspect_fork()
    used_hosts = {member["host"] for member in details["members"]} | {*details["memory_servers"]}
    hosts = {f"host{index}" for index in range(HOST_COUNT)} - used_hosts - {SECOND_PARENT_HOST}
    return random.sample(sorted(hosts), 2)


def find_standby(fork: ScriptedFork) -> list[str]:
    return [fork.inspect_fork()["memory_servers"][1]]


def find_coordinator(fork: ScriptedFork) -> list[str]:
    return [fork.inspect_fork()["memory_servers"][0]]


@dataclass
class Case:
    finders: list[Callable[[ScriptedFork], list[str]]]
    delay_seconds: float = 0  # From the stop of the clone's host to that of the other nodes.


CASES = {
    "none": Case([]),
    "standby": Case([find_standby]),
    "etcd_leader": Case([find_store_leader]),
    "coordinator": Case([find_coordinator]),
    "coordinator_later": Case([find_coordinator], delay_seconds=2),
    "partition": Case([find_coordinator, find_store_leader, find_idle_hosts]),
}


def measure_start(pool: LocalPool) -> float:
    start_time = time.time()
    fork = ScriptedFork(pool, CLONE_COUNT, host=SECOND_PARENT_HOST)
    assert fork.status == CLONE_COUNT, fork.text
    return round(time.time() - start_time, 2)


def measure_case(pool: LocalPool, case: Case) -> dict[str, float]:
    pool.run_command("drain", SECOND_PARENT_HOST)
    fork = ScriptedFork(pool, CLONE_COUNT)
    wait_until(lambda: len(fork.inspect_fork()["memory_servers"]) == 2)
    servers = fork.inspect_fork()["memory_servers"]
    victims = [fork.get_member(1)["host"]]
    further_victims = [node for find_nodes in case.finders for node in find_nodes(fork)]
    pool.run_command("drain", SECOND_PARENT_HOST, "--cancel")
    time.sleep(2 + random.random())  # A random phase of the lease renewals and heartbeats.
    pool.inject_fault(",".join(victims + ([] if case.delay_seconds else further_victims)), "pause")
    fault_time = time.time()
    with ThreadPoolExecutor() as executor:
        start = executor.submit(measure_start, pool)
        if case.delay_seconds:
            time.sleep(case.delay_seconds)
            pool.inject_fault(",".join(further_victims), "pause")
        restart_line = f"fork_id={fork.fork_id} clone_id=1 attempt=2 restarts"
        wait_until(lambda: any(restart_line in pool.read_daemon_log(host) for host in servers))
        restart_seconds = round(time.time() - fault_time, 2)
    return {"restart_seconds": restart_seconds, "start_seconds": start.result()}


def run_trial(case: Case) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        pool = LocalPool(Path(directory))
        try:
            pool.start_pool(HOST_COUNT)
            return measure_case(pool, case)
        finally:
            pool.stop_pool()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=5, help="for each case; they run in parallel")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    for name in arguments.cases:
        with ThreadPoolExecutor(arguments.trials) as executor:
            trials = list(executor.map(run_trial, [CASES[name]] * arguments.trials))
        figures = {key: sorted(trial[key] for trial in trials) for key in trials[0]}
        print(json.dumps({name: figures}), flush=True)


if __name__ == "__main__":
    main()
