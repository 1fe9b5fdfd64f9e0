"""A restore on host2 fails during ff_fork, so the coordinator returns host1 and tries again."""

import contextlib
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_pool import wait_until

from promises.history import SINGLE_JOB_USER_IDS, History, read_events
from promises.rules import find_violations

PAGE_COUNT = 2048
ATTEMPT = {"second_scan": {"read_count": PAGE_COUNT}}
SCENARIO = {
    "image": {"page_count": PAGE_COUNT},
    "forks": [{"clone_count": 2, "timeout_ms": 60_000, "attempts": [[ATTEMPT]]}],
}


def get_child_pids(pool, host):
    pids = set()
    for path in Path(f"/proc/{pool.get_daemon_pid(host)}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The thread has exited.
            pids.update(map(int, path.read_text().split()))
    return pids


def kill_clones(pool, host):
    pids = get_child_pids(pool, host)
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    return pids


def get_installed_page_count(pool, host):
    metrics = pool.run_command("metrics", "--host", host).stdout
    return float(re.search(r"(?m)^flockfork_paging_installed_pages_total (.+)", metrics)[1])


@contextlib.contextmanager
def block_restore(pool, client):
    """Runs a new user's job. In the block, host1 has had pages, and host2 waits for its first."""
    pool.add_input_rules("host2", "ip protocol udp drop")
    initial_count = get_installed_page_count(pool, "host1")
    with ThreadPoolExecutor() as executor:
        job = executor.submit(client.run_job, "new", SCENARIO, uid=SINGLE_JOB_USER_IDS[0])
        wait_until(lambda: get_installed_page_count(pool, "host1") > initial_count)
        yield
        job.result()


def audit_last_fork(client):
    client.audit_forks()
    history = History(read_events(client.history_directory))
    assert [str(violation) for violation in find_violations(history)] == []
    assert history.forks[-1].audit["state"] == "succeeded"
    return history.forks[-1].audit


def test_repeated_restore_reuses_no_page_of_another_user(create_pool, create_client):
    pool = create_pool(3)
    client = create_client(pool)
    client.run_job("root", SCENARIO)
    wait_until(lambda: pool.read_json("hosts")[2]["clone_count"] == 0)
    with block_restore(pool, client):
        clone_pids = kill_clones(pool, "host2")
        wait_until(lambda: get_child_pids(pool, "host2") - clone_pids)
        pool.delete_input_rules("host2")

    report = audit_last_fork(client)
    assert "host1" in report["repeated_restore_hosts"]
    # The rule may exempt host2 too, but only root's pages can be in its cache.
    paging_by_host = {member["host"]: member["paging"] for member in report["members"]}
    assert paging_by_host["host2"]["received_bytes"] > 0
    assert paging_by_host["host2"]["reused_bytes"] == 0


def test_fork_waits_for_a_host_that_refuses_several_rounds(create_pool, create_client):
    pool = create_pool(3)
    client = create_client(pool)

    def count_refused_packets():
        return int(re.search(r"packets (\d+)", pool.list_input_rules("host2"))[1])

    with block_restore(pool, client):
        pool.add_input_rules("host2", "tcp dport 7420 counter reject with tcp reset")
        kill_clones(pool, "host2")
        wait_until(lambda: count_refused_packets() >= 4)
        pool.delete_input_rules("host2")
    audit_last_fork(client)
