"""A data disk that stalls or is replaced under a running daemon."""

import subprocess

from local_pool import wait_until
from scripted_fork import ScriptedFork


def delay_disk(pool, host, delay_seconds):
    command = ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync"]
    command += [f"--inject=fsync,fdatasync:delay_enter={delay_seconds}s"]
    command += [f"--attach={pool.get_daemon_pid(host)}"]
    tracer = pool.start_command("local", "exec", host, "--", *command)
    assert "attached" in tracer.stderr.readline()
    return tracer


def get_host_state(pool, name):
    return next(host["state"] for host in pool.read_json("hosts") if host["host"] == name)


def test_host_leaves_the_pool_while_its_disk_stalls(create_pool, tmp_path):
    pool = create_pool(4, disk_mib=512, settings={"disk_timeout_seconds": 5})
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    host = fork.get_member(1)["host"]
    tracer = delay_disk(pool, host, 1000)
    fork.post_command(1, "commit 0 stalled")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "commit 0 result") == (0, "")
    assert get_host_state(pool, host) == "down"
    pool.run_command("drain", host)
    pool.run_command("drain", host, "--cancel")

    tracer.terminate()
    wait_until(lambda: get_host_state(pool, host) == "ready")
    assert fork.join_clones() == 1
    pool.run_command("results", fork.fork_id, "--output-directory", tmp_path)
    assert (tmp_path / "1").read_text() == "result"


def test_host_leaves_the_pool_if_its_file_system_blocks_lookups(create_pool):
    pool = create_pool(2, disk_mib=512, settings={"disk_timeout_seconds": 2})
    command = ["strace", "--follow-forks", "--output=/dev/null", "--trace=%%stat"]
    command += ["--inject=%%stat:delay_enter=1000s", f"--attach={pool.get_daemon_pid('host1')}"]
    command += [f"--trace-path={pool.get_data_directory('host1') / 'lock'}"]
    pool.start_command("local", "exec", "host1", "--", *command)
    wait_until(lambda: "disk_timeout_seconds" in pool.read_daemon_log("host1"))
    wait_until(lambda: get_host_state(pool, "host1") == "down")


def test_slow_disk_keeps_its_clone(create_pool):
    pool = create_pool(2, disk_mib=512, settings={"disk_timeout_seconds": 5})
    fork = ScriptedFork(pool, 1, max_attempts=1)
    delay_disk(pool, "host1", 1)
    assert fork.call_clone(1, "commit 0 result") == (0, "")
    assert "disk_timeout_seconds" not in pool.read_daemon_log("host1")


def test_replaced_disk_gets_its_replicas_and_new_clones(create_pool):
    pool = create_pool(2, disk_mib=512)
    fork_id = pool.run_guest("stream_result", 1, 1).stdout.strip()
    pool.run_command("wait", fork_id)
    directory = pool.get_data_directory("host1")
    enter = ["nsenter", "--mount", f"--target={pool.get_daemon_pid('host1')}"]
    subprocess.run([*enter, "mount", "-t", "tmpfs", "-o", "size=1g", "new", directory], check=True)
    wait_until(lambda: subprocess.check_output([*enter, "find", directory, "-name", "result-1-*"]))
    pool.run_command("wait", pool.run_guest("stream_result", 1, 1).stdout.strip())
