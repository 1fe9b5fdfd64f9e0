"""Forks whose start calls pass through forwarding hosts."""

import pytest
from local_pool import wait_until
from scripted_fork import ScriptedFork

CLONE_COUNT = 6
HOSTS = [f"host{index}" for index in range(1, CLONE_COUNT + 2)]


def check_fork_avoids_host(pool, failed_host):
    fork = ScriptedFork(pool, CLONE_COUNT, max_attempts=1)
    assert fork.status == CLONE_COUNT, fork.text
    for clone_id in range(1, CLONE_COUNT + 1):
        fork.post_command(clone_id, f"commit result{clone_id}")
        assert fork.receive_answer()[0] == 0
    clone_hosts = {fork.get_member(clone_id)["host"] for clone_id in range(1, CLONE_COUNT + 1)}
    assert clone_hosts == set(HOSTS) - {failed_host}
    pool.run_command("kill", fork.fork_id)


@pytest.mark.parametrize("fault, recovery", [("pause", "resume"), ("kill", "restart")])
def test_failed_forwarder_does_not_take_its_group_with_it(create_pool, fault, recovery):
    pool = create_pool(len(HOSTS) + 1, settings={"min_tree_clone_count": 2})
    # Each host fails in turn, while it still has its lease, so that the forwarders are among them.
    for host in HOSTS:
        pool.inject_fault(host, fault)
        check_fork_avoids_host(pool, host)
        pool.inject_fault(host, recovery)
        wait_until(lambda: all(row["state"] == "ready" for row in pool.read_json("hosts")))
