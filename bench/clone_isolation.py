#!/usr/bin/python3
"""Times a job beside another user's clone that spins, allocates or forks without bound.

Runs only in the emulated machine; see README.md. Prints one JSON line for each case.
"""

import argparse
import concurrent.futures
import json
import threading
import time

from local_pool import Argument, wait_until
from systemd_pool import WORKER_CGROUP, SystemdPool, read_cpu_us

JOB_UID, LOAD_UID = 1001, 1002
LOAD_ARGUMENTS: dict[str, tuple[Argument, ...]] = {
    "spin": ("spin", 190),
    "allocate": ("allocate", 8),
    "fork": ("fork", 0),
    "fork-and-allocate": ("fork", 8),
    "fork-inherited": ("fork-inherited", 0),
    "fork-and-wait": ("fork-and-wait", 0),
}
PROCESS_COUNT = 50


def time_job(pool: SystemdPool, *arguments: Argument) -> float:
    """Returns the seconds from the start of the parent to its exit."""
    start_time = time.monotonic()
    parent, fork_id = pool.start_consumer(JOB_UID, *arguments)
    parent.communicate()
    assert parent.returncode == 0, pool.inspect_clone(fork_id)
    return time.monotonic() - start_time


def run_load(pool: SystemdPool, case: str, stop_event: threading.Event) -> int:
    """Forks again whenever the clone has been killed, and returns the number of forks."""
    fork_count = 0
    while not stop_event.is_set():
        parent, fork_id = pool.start_consumer(LOAD_UID, *LOAD_ARGUMENTS[case])
        fork_count += 1
        while parent.poll() is None and not stop_event.wait(0.02):
            pass
        if parent.returncode is None:
            pool.run_command("kill", fork_id, check=False)
        parent.communicate()
    wait_until(lambda: not list(WORKER_CGROUP.glob(f"clones/user-{LOAD_UID}")))
    return fork_count


def read_cpu_seconds() -> dict[str, float]:
    """The machine also runs etcd and the parents' host, which a real worker does not."""
    if not (WORKER_CGROUP / "clones").exists():
        return {}
    cgroups = (WORKER_CGROUP / "daemon", WORKER_CGROUP / "clones", WORKER_CGROUP.parent)
    daemon, clones, total = (read_cpu_us(cgroup) / 1e6 for cgroup in cgroups)
    return {"daemon": daemon, "clones": clones, "other_hosts": total - daemon - clones}


def measure_case(pool: SystemdPool, case: str, options: argparse.Namespace) -> dict[str, float]:
    job_arguments = ("compute", options.million_steps, 0, options.image_mib)
    alone_seconds = time_job(pool, *job_arguments)
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(run_load, pool, case, stop_event)
        try:
            time.sleep(options.warm_up_seconds)
            start_seconds = read_cpu_seconds()
            loaded_seconds = time_job(pool, *job_arguments)
            end_seconds = read_cpu_seconds()
        finally:
            stop_event.set()
    return {
        "alone_seconds": round(alone_seconds, 2),
        "loaded_seconds": round(loaded_seconds, 2),
        "ratio": round(loaded_seconds / alone_seconds, 2),
        "load_fork_count": load.result(),
        **{
            f"{name}_cpu_seconds": round(seconds - start_seconds[name], 2)
            for name, seconds in end_seconds.items()
        },
    }


def measure_process_start(pool: SystemdPool) -> dict[str, float]:
    """Returns the time from ff_start_process to the exit of an empty process."""
    empty_seconds = time_job(pool, "start-processes", 0)
    seconds = time_job(pool, "start-processes", PROCESS_COUNT) - empty_seconds
    return {"process_ms": round(1000 * seconds / PROCESS_COUNT, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[*LOAD_ARGUMENTS, "start"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--million-steps", type=int, default=600, help="the job's computation")
    parser.add_argument("--image-mib", type=int, default=32)
    parser.add_argument("--memory-limit-mib", type=int, default=1024)
    parser.add_argument("--warm-up-seconds", type=float, default=3)
    parser.add_argument("--no-limits", action="store_true", help="turn off the unit's delegation")
    options = parser.parse_args()

    pool = SystemdPool(options.memory_limit_mib, has_delegation=not options.no_limits)
    daemon_pid = pool.get_worker_pid()
    time_job(pool, "compute", 1, 0, options.image_mib)  # Fills the caches.
    for _ in range(options.runs):
        for case in options.cases:
            is_start = case == "start"
            figures = measure_process_start(pool) if is_start else measure_case(pool, case, options)
            assert pool.get_worker_pid() == daemon_pid, "the daemon has restarted"
            print(json.dumps({"case": case, **figures}), flush=True)


if __name__ == "__main__":
    main()
