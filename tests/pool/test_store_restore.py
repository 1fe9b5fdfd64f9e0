"""etcd members whose data comes back from a backup."""

import os
import shutil

import pytest
from local_pool import wait_until
from scripted_fork import ScriptedFork

STORES = ["store0", "store1", "store2"]


def back_up_stores(pool, stores, backup_directory):
    pool.inject_fault(",".join(stores), "pause")
    for store in stores:
        shutil.copytree(pool.get_data_directory(store) / "etcd", backup_directory / store)
    pool.inject_fault(",".join(stores), "resume")


def restore_store(pool, store, backup_directory, method):
    """`method` "copy" creates a new directory; "snapshot" keeps its inode and sets old times."""
    directory = pool.get_data_directory(store) / "etcd"
    shutil.rmtree(directory if method == "copy" else directory / "member")
    shutil.copytree(backup_directory / store, directory, dirs_exist_ok=True)
    if method == "snapshot":
        for path in directory.rglob("*"):
            os.utime(path, (0, 0))


def commit_result(pool):
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "commit 0 confirmed") == (0, "")
    return fork


@pytest.mark.parametrize("method", ["copy", "snapshot"])
def test_member_from_a_backup_catches_up_as_a_new_member(create_pool, tmp_path, method):
    pool = create_pool(2)
    back_up_stores(pool, ["store2"], tmp_path)
    fork = commit_result(pool)
    pool.inject_fault("store2", "kill")
    restore_store(pool, "store2", tmp_path, method)
    pool.inject_fault("store2", "restart")
    assert (pool.get_data_directory("store2") / "etcd/discarded-member").is_dir()

    pool.inject_fault("store0", "kill")  # The new member is now part of every quorum.
    wait_until(lambda: pool.run_command("inspect", fork.fork_id, check=False).returncode == 0)
    assert fork.call_parent("read 1") == (9, "confirmed")


def restore_cluster(pool, backup_directory):
    pool.inject_fault(",".join(STORES), "kill")
    for store in STORES:
        restore_store(pool, store, backup_directory, "copy")
    restart = pool.start_command("local", "fault", ",".join(STORES), "restart")
    for store in STORES:
        wait_until(lambda: "is a copy" in pool.read_daemon_log(store))
    for store in STORES:
        pool.run_command("store", "init", "--config", pool.directory / store / "flockforkd.toml")
    assert restart.wait() == 0


def check_result_is_quarantined(pool, fork):
    for host in ("host0", "host1"):
        quarantine_directory = pool.get_data_directory(host) / "quarantine" / fork.fork_id
        wait_until(lambda: list(quarantine_directory.glob("result-1-*")))
        assert f"fork_id={fork.fork_id} quarantining result-1-" in pool.read_daemon_log(host)
    assert commit_result(pool).call_parent("read 1") == (9, "confirmed")


def test_hosts_keep_the_results_that_a_restored_cluster_has_lost(create_pool, tmp_path):
    pool = create_pool(2)
    back_up_stores(pool, STORES, tmp_path)
    fork = commit_result(pool)
    restore_cluster(pool, tmp_path)

    wait_until(lambda: not pool.get_daemon_pid("host0") and not pool.get_daemon_pid("host1"))
    assert "etcd has returned to an earlier state" in pool.read_daemon_log("host1")
    pool.inject_fault("host0,host1", "restart")
    check_result_is_quarantined(pool, fork)


def test_stopped_hosts_keep_the_results_that_a_recent_backup_lacks(create_pool, tmp_path):
    pool = create_pool(2)
    back_up_stores(pool, STORES, tmp_path)
    fork = commit_result(pool)
    pool.inject_fault("host0,host1", "kill")
    restore_cluster(pool, tmp_path)

    pool.inject_fault("host0,host1", "restart")
    check_result_is_quarantined(pool, fork)


def test_report_of_a_superseded_attempt_deletes_no_result_of_its_successor(create_pool, tmp_path):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    paused_host = fork.get_member(1)["host"]
    pool.inject_fault(",".join([paused_host, *STORES]), "pause")
    back_up_stores(pool, STORES, tmp_path)
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "commit 0 confirmed") == (0, "")
    replica_hosts = fork.get_member(1)["result"]["replica_hosts"]
    pool.inject_fault(",".join(replica_hosts), "kill")
    restore_cluster(pool, tmp_path)

    # The backup has every revision that this daemon knows, so it reports the end of attempt 1.
    pool.inject_fault(paused_host, "resume")
    wait_until(lambda: pool.run_command("kill", fork.fork_id, check=False).returncode == 0)
    wait_until(lambda: fork.get_member(1).get("paging"))
    assert fork.get_member(1)["attempt"] == 1

    pool.inject_fault(",".join(replica_hosts), "kill-daemon")
    pool.inject_fault(",".join(replica_hosts), "restart")
    for host in replica_hosts:
        data_directory = pool.get_data_directory(host)
        wait_until(lambda: not list(data_directory.glob("forks/*/result-1-*")))
        (replica,) = data_directory.glob("quarantine/*/result-1-*")
        assert b"confirmed" in replica.read_bytes()
