"""One etcd member whose disk stalls, while its process keeps answering."""

import time

from local_pool import wait_until
from scripted_fork import ScriptedFork
from test_store_restore import STORES, is_follower


def stall_disk(pool, store):
    command = ["strace", "--follow-forks", "--output=/dev/null", "--trace=fdatasync"]
    command += ["--inject=fdatasync:delay_enter=1000s", f"--attach={pool.get_daemon_pid(store)}"]
    tracer = pool.start_command("local", "exec", store, "--", *command)
    assert "attached" in tracer.stderr.readline()
    other_store = min(set(STORES) - {store})
    put = ("put", "key", "value", "--command-timeout=2s")
    wait_until(lambda: pool.run_etcdctl(other_store, *put, check=False))
    return other_store


def test_hosts_stay_registered_while_the_leaders_disk_stalls(create_pool):
    pool = create_pool(2)
    leader = wait_until(lambda: [store for store in STORES if not is_follower(pool, store)])[0]
    time.sleep(2)  # The daemons find the leader at their first renewal.
    store = stall_disk(pool, leader)
    # This lease outlasts those that the daemons do not renew at the new leader.
    grant = ("lease", "grant", "7", "--command-timeout=2s")
    lease_id = wait_until(lambda: pool.run_etcdctl(store, *grant, check=False)).split()[1]
    wait_until(lambda: lease_id not in pool.run_etcdctl(store, "lease", "list"))
    wait_until(lambda: "found 2 leases" in pool.run_etcdctl(store, "lease", "list"))
    assert ScriptedFork(pool, 1).status == 1
