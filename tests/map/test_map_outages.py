"""A job's calls to its parent and its first fork, while a daemon, etcd or the parent is down."""

import os
import time

from local_pool import wait_until
from map_jobs import MapJob, generate_reads

READS = (generate_reads()[0][:1],)
LOADING_COMMAND = ["sh", "-c", "touch loading; while [ -e loading ]; do sleep 0.05; done; cat {}"]


def test_job_waits_for_a_daemon_that_is_down_at_the_fork_point(create_pool, tmp_path):
    pool = create_pool(2)
    job = MapJob(tmp_path, LOADING_COMMAND, READS, clone_count=1)
    process = pool.start_command(*job.format_arguments("--host=host0"), cwd=tmp_path)
    wait_until((tmp_path / "loading").exists, timeout_seconds=120)
    pool.inject_fault("host0", "kill-daemon")
    os.remove(tmp_path / "loading")
    time.sleep(1)
    pool.inject_fault("host0", "restart")
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr


def test_job_waits_for_a_loading_parent_across_a_daemon_restart(create_pool, tmp_path):
    pool = create_pool(3)
    parent = pool.start_command("serve", "a", "--host=host0", "--", *LOADING_COMMAND, cwd=tmp_path)
    try:
        wait_until((tmp_path / "loading").exists, timeout_seconds=120)
        arguments = MapJob(tmp_path, [], READS, 1).format_arguments("--host=host1", "--parent=a")
        process = pool.start_command(*arguments, cwd=tmp_path)
        wait_until(lambda: any(tmp_path.glob(".flockfork-map-*")), timeout_seconds=120)
        time.sleep(2)
        pool.inject_fault("host1", "restart")
        os.remove(tmp_path / "loading")
        _, stderr = process.communicate(timeout=120)
        assert process.returncode == 0, stderr
    finally:
        parent.kill()


def test_resident_job_releases_its_clones_while_its_report_is_unread(create_pool, tmp_path):
    pool = create_pool(3)
    parent = pool.start_command("serve", "parent", "--", "cat", "{}", cwd=tmp_path)
    assert parent.stdout.readline() == "ready\n"
    os.mkfifo(tmp_path / "report.json")
    arguments = MapJob(tmp_path, [], READS, 1).format_arguments("--parent=parent", "--host=host1")
    for ending in ("signal", "restart", "read"):
        earlier_fork_ids = {row["fork_id"] for row in pool.read_json("forks")}
        process = pool.start_command(*arguments, cwd=tmp_path)
        (fork_id,) = wait_until(
            lambda: {row["fork_id"] for row in pool.read_json("forks")} - earlier_fork_ids
        )
        wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished", 60)
        assert pool.read_json("inspect", fork_id)["state"] == "running"
        if ending == "restart":  # Of the queue's host, which is not the parent's.
            pool.inject_fault("host1", "restart")
        if ending == "read":
            assert '"succeeded"' in (tmp_path / "report.json").read_text()
        else:
            process.terminate()
        assert (process.wait(60) == 0) == (ending == "read")
        assert pool.run_command("wait", fork_id, check=False).returncode == (ending != "read")
