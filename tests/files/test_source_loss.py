"""What clones read after the loss of their parent's host."""

import hashlib
import sys
import tempfile
from pathlib import Path

import pytest
from file_views import run_view_pool
from local_pool import wait_until

SYSCALL_OPENAT = "257"
# Each clone reports through the shared directory, which outlives host0.
SCRIPT = """import flockfork, hashlib, os, sys, time
from pathlib import Path
shared = Path(sys.argv[1])
def wait_for_file(name):
    while not (shared / name).exists(): time.sleep(0.02)
def report_file(name, path):
    try:
        result = hashlib.md5(Path(path).read_bytes()).hexdigest()
    except OSError as error:
        result = str(error)
    (shared / "report").write_text(result)
    (shared / "report").rename(shared / name)
cluster = flockfork.fork(2, max_attempts=2, timeout=60)
if cluster.member_id == 0:
    print(cluster.fork_id, flush=True)
    cluster.join_clones()
elif cluster.member_id == 1:
    report_file(f"attempt{cluster.attempt}", "known/data")
    wait_for_file("end")
else:
    wait_for_file("lost")
    report_file("sibling", "known/data")
    wait_for_file("end")
    report_file("unknown", sys.argv[2])
"""


@pytest.mark.parametrize(
    ("fault", "unknown_path"), [("kill", "unknown/data"), ("pause", "known/unread")]
)
def test_answers_outlive_the_parent_host_and_other_files_fail(run_pool, fault, unknown_path):
    with run_view_pool(run_pool, 5, settings={"source_timeout_seconds": 8}) as view:
        view.run_script("mkdir known unknown")
        view.run_script("seq 300000 | tee known/data known/unread >unknown/data")
        expected = hashlib.md5(view.run_script("cat known/data").encode()).hexdigest()
        shared = view.shared_directory
        command = [sys.executable, "-c", SCRIPT, shared, unknown_path]
        parent = view.start_flockfork("run", "--", *command)
        fork_id = parent.stdout.readline().strip()

        def inspect_fork():
            return view.pool.read_json("inspect", fork_id)

        def read_report(name):
            wait_until((shared / name).exists)
            return (shared / name).read_text()

        assert read_report("attempt1") == expected
        standby = wait_until(lambda: inspect_fork()["memory_servers"][1:])[0]
        blocks = view.pool.get_data_directory(standby) / "temporary/blocks"
        wait_until(lambda: sum(path.stat().st_size for path in blocks.iterdir()) >= 1988895)
        view.pool.inject_fault("host0", fault)
        (shared / "lost").touch()
        assert read_report("sibling") == expected
        (shared / "end").touch()
        wait_until(lambda: inspect_fork()["members"][-1]["state"] == "failed")
        assert not (shared / "unknown").exists()
        assert unknown_path.split("/")[0] in inspect_fork()["members"][-1]["failure_reason"]


def test_clone_restarts_from_the_standby_alone(run_pool):
    with run_view_pool(run_pool, 5) as view:
        view.run_script("mkdir known; echo data >known/data")
        shared = view.shared_directory
        script = SCRIPT.replace("fork(2,", "fork(1,")
        parent = view.start_flockfork("run", "--", sys.executable, "-c", script, shared)
        fork_id = parent.stdout.readline().strip()
        standby, = wait_until(lambda: view.pool.read_json("inspect", fork_id)["memory_servers"][1:])
        block_name = "0-" + hashlib.sha256(b"data\n").hexdigest()
        wait_until((view.pool.get_data_directory(standby) / "temporary/blocks" / block_name).exists)
        wait_until((shared / "attempt1").exists)
        clone_host = view.pool.read_json("inspect", fork_id)["members"][-1]["host"]
        assert clone_host != standby
        view.pool.inject_fault(f"host0,{clone_host}", "kill")
        wait_until((shared / "attempt2").exists)
        assert (shared / "attempt2").read_text() == hashlib.md5(b"data\n").hexdigest()


def test_clone_that_waits_for_a_file_ends_with_its_daemon_and_sees_no_error(run_pool):
    with run_view_pool(run_pool, 3, settings={"standby": False}) as view:
        view.run_script("mkdir known unknown; echo data | tee known/data unknown/data")
        shared = view.shared_directory
        command = [sys.executable, "-c", SCRIPT.replace("attempts=2", "attempts=1"), shared]
        parent = view.start_flockfork("run", "--", *command, "unknown/data")
        fork_id = parent.stdout.readline().strip()
        host = view.pool.read_json("inspect", fork_id)["members"][-1]["host"]
        wait_until((shared / "attempt1").exists)
        (shared / "lost").touch()
        wait_until((shared / "sibling").exists)
        view.pool.inject_fault("host0", "pause")
        (shared / "end").touch()

        def list_system_calls():
            script = """for pid in $(pgrep --ns $$ --nslist net python); do
                cat /proc/$pid/task/*/syscall; done"""
            output = view.run_program("sh", "-c", script, host=host, check=False).stdout
            return [line.split()[0] for line in output.splitlines()]

        wait_until(lambda: SYSCALL_OPENAT in list_system_calls())
        view.pool.inject_fault(host, "kill-daemon")
        wait_until(lambda: not list_system_calls())
        assert not (shared / "unknown").exists()


READ_REFERENCE = """import os, sys, time
def read_reference(line):
    while not os.path.exists(sys.argv[1] + "/restarted"): time.sleep(0.02)
    return open("reference").read()
"""


@pytest.mark.parametrize("interface", ["python", "command"])
def test_job_that_forks_again_never_reads_a_newer_file(run_pool, interface):
    with run_view_pool(run_pool, 3) as view:
        view.run_script("echo old >reference; printf '@a\\nA\\n+\\nI\\n' >reads.fq")
        arguments, statement = {
            "python": (["run"], "__import__('flockfork').map(read_reference, [0], clone_count=1)"),
            "command": (
                ["map", "--clones=1", "--input=reads.fq", "--output=-"],
                "print(read_reference(open(sys.argv[2]).read()))",
            ),
        }[interface]
        command = [sys.executable, "-c", READ_REFERENCE + statement, view.shared_directory, "{}"]
        with view.start_flockfork(*arguments, "--", *command) as job:
            wait_until(lambda: "running" in view.pool.run_command("forks").stdout)
            view.run_script("sleep 1; echo new >reference")
            view.pool.inject_fault("host0", "restart")
            (view.shared_directory / "restarted").touch()
            assert "reference, or a directory above it, has changed" in job.communicate()[1]
            assert job.returncode == 1


def test_standby_has_the_settings_of_basic_commands(run_pool):
    command = "ls -l /usr >/dev/null; echo a | sed s/a/b/ | LANG=C.UTF-8 sort | awk 1"
    script = f"""import flockfork, os, subprocess, sys, time
cluster = flockfork.fork(1, max_attempts=1, timeout=60)
while cluster.is_clone and not os.path.exists(sys.argv[1] + "/lost"):
    time.sleep(0.02)
if cluster.is_clone:
    output = subprocess.check_output({command!r}, shell=True, env={{"PATH": "/usr/bin"}})
    os._exit(output != b"b\\n")
print(cluster.fork_id, flush=True)
cluster.join_clones()"""
    with tempfile.TemporaryDirectory() as directory:
        settings = {"source_timeout_seconds": 8, "files.host_paths": [directory]}
        with run_view_pool(run_pool, 3, has_boot_ids=True, settings=settings) as view:
            view.wait_for_own_usr(clone_count=2)
            parent = view.start_flockfork("run", "--", sys.executable, "-c", script, directory)
            fork_id = parent.stdout.readline().strip()
            wait_until(lambda: view.pool.read_json("inspect", fork_id)["memory_servers"][1:])
            view.pool.inject_fault("host0", "kill")
            Path(directory, "lost").touch()
            view.pool.run_command("wait", "--timeout=100", fork_id)
