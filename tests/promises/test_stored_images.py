"""The checker's rules over a detached parent whose disks and caches are damaged between its jobs.

No fault is recorded, so none excuses a job.
"""

import os
import random

from local_pool import wait_until

from promises.detached_parents import audit_detached_parents, run_detached_parent_job
from promises.fault_log import STORE_HOSTS
from promises.history import History, read_events
from promises.map_scenarios import RESIDENT_COMMAND
from promises.rules import find_violations

HOSTS = ("host0", "host1", "host2")
HEADER_BYTES = 1 << 20
TABLE_BYTES = 20 << 20  # Of RESIDENT_COMMAND.


def corrupt_file(path):
    with path.open("r+b") as file:
        for offset in random.Random(1).sample(range(HEADER_BYTES, TABLE_BYTES), 200):
            os.pwrite(file.fileno(), b"damage", offset)


def test_detached_parent_keeps_the_promises_with_damaged_disks(create_pool, create_client):
    pool = create_pool(len(HOSTS))
    client = create_client(pool)
    directories = [pool.get_data_directory(host) for host in HOSTS]

    def list_cached_copies():
        paths = [path for directory in directories for path in directory.glob("image-cache/*")]
        return [path for path in paths if path.stat().st_blocks * 512 > TABLE_BYTES]

    def run_job(job, name="new"):
        def has_recovered():
            states = [row["state"] for row in client.read_listing("hosts") or []]
            counts = [row["replica_count"] for row in client.read_listing("parents") or []]
            return states == ["ready"] * len(HOSTS) and counts == [2]

        wait_until(has_recovered)
        run_detached_parent_job(client, job, name, 0, "host0", max_clone_count=2)
        wait_until(lambda: not client.list_unfinished_forks())

    assert client.detach_parent("old", RESIDENT_COMMAND, "host0", 0)
    run_job("old-job", "old")
    old_blocks = wait_until(list_cached_copies)[0].read_bytes()[HEADER_BYTES:]
    audit_detached_parents(client, directories)
    assert client.detach_parent("new", RESIDENT_COMMAND, "host0", 0)
    run_job("cold")

    damage_functions = {
        "corrupt": corrupt_file,
        "old-copy": lambda path: path.write_bytes(path.read_bytes()[:HEADER_BYTES] + old_blocks),
        "truncated": lambda path: os.truncate(path, TABLE_BYTES // 2 + 100),
    }
    for job, damage_file in damage_functions.items():
        paths = wait_until(list_cached_copies)
        pool.inject_fault("all", "kill")
        for path in paths:
            damage_file(path)
        pool.inject_fault("all", "reboot")
        run_job(job)
    for host, directory in zip(HOSTS, directories):
        if any(directory.glob("images/*/result-0-*")):
            pool.inject_fault(host, "wipe")
            run_job(f"wiped-{host}")
    for action in ("kill", "reboot"):
        for host_names in (",".join(STORE_HOSTS), "all"):
            pool.inject_fault(host_names, action)
    run_job("power-cut")
    audit_detached_parents(client, directories)

    history = History(read_events(client.history_directory))
    assert [str(violation) for violation in find_violations(history)] == []
    assert {event["status"] for event in history.find_events("job_exit")} == {0}
