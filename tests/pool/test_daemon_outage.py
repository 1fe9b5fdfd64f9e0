"""A parent's calls while its daemon is away."""

import errno
import time

from scripted_fork import ScriptedFork

RECONNECT_TIMEOUT_SECONDS = 30


def test_each_outage_has_its_own_timeout(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    print("join -1", file=fork.parent.stdin, flush=True)
    pool.inject_fault("host0", "restart")
    time.sleep(RECONNECT_TIMEOUT_SECONDS + 1)
    pool.inject_fault("host0", "restart")
    pool.run_command("kill", fork.fork_id)
    assert fork.parent.stdout.readline() == "0 \n"


def test_outage_accumulates_over_calls_with_short_timeouts(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    pool.inject_fault("host0", "kill-daemon")
    results = (fork.call_parent("join 250")[0] for _ in range(8 * RECONNECT_TIMEOUT_SECONDS))
    assert -errno.ECONNREFUSED in results


def test_join_after_a_restart_waits_for_etcd(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "commit 0 result") == (0, "")
    pool.inject_fault("host0", "restart")
    pool.inject_fault("store0,store1", "pause")
    print("join -1", file=fork.parent.stdin, flush=True)
    time.sleep(5)
    pool.inject_fault("store0,store1", "resume")
    assert fork.parent.stdout.readline() == "1 \n"
