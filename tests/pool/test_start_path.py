"""The calls that start a fork: their forwarding, and what a restore waits for."""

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
def test_failed_forwarder_does_not_fail_the_other_hosts_of_its_group(create_pool, fault, recovery):
    pool = create_pool(len(HOSTS) + 1, settings={"min_tree_clone_count": 2})
    # Each host fails in turn, while it still has its lease, so that the forwarders are among them.
    for host in HOSTS:
        pool.inject_fault(host, fault)
        check_fork_avoids_host(pool, host)
        pool.inject_fault(host, recovery)
        wait_until(lambda: all(row["state"] == "ready" for row in pool.read_json("hosts")))


def test_commit_needs_no_page_transfer(create_pool):
    pool = create_pool(2)
    pool.environment["PADDING"] = "x" * 10_000  # The environment spans several pages.
    # Byte 10 of the payload is the datagram's kind, and only control messages have kind 0.
    pool.add_input_rules("host1", "ip protocol udp @th,144,8 != 0 drop")
    fork = ScriptedFork(pool, 1)
    assert fork.status == 1, fork.text
    pool.run_command("kill", fork.fork_id)


def test_host_with_a_blocked_page_port_is_not_listed(create_pool):
    pool = create_pool(3)
    pool.add_input_rules("host1", "ip protocol udp drop")
    fork = ScriptedFork(pool, 2, min_clone_count=1)
    assert [member["host"] for member in fork.inspect_fork()["members"]] == ["host2"]
    pool.run_command("kill", fork.fork_id)


def test_warm_host_takes_most_startup_pages_from_its_cache(create_pool):
    pool = create_pool(2, settings={"standby": False})
    summaries = []
    for _ in range(2):
        fork = ScriptedFork(pool, 1)
        fork.post_command(1, "exit 0")
        assert fork.join_clones() == 1
        summaries.append(fork.get_member(1)["paging"])
    cold, warm = summaries
    assert cold["reused_bytes"] == 0
    assert warm["received_bytes"] < cold["received_bytes"] / 2
