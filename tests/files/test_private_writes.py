"""A clone's writes to served paths are its own, and stay with its log."""

import io
import shutil
import sys
import tarfile
from pathlib import Path

import pytest
from file_views import AS_USER, assign_boot_ids, run_view_pool
from local_pool import wait_until


def read_archive(view, *arguments):
    output = view.pool.run_command("logs", *arguments, "--files", text=False).stdout
    with tarfile.open(fileobj=io.BytesIO(output)) as archive:
        return {
            f"/{entry.name}": entry.linkname or archive.extractfile(entry).read()
            for entry in archive
        }


def wait_for_exits(fork):
    wait_until(lambda: fork.inspect_fork()["phase"] == "finished")


@pytest.mark.emulated
def test_writes_are_private_and_kept_with_the_log(view):
    view.run_script("echo parent | tee appended deleted")
    with view.start_fork(clone_count=2) as fork:
        script = """echo clone >>appended; rm deleted; mkdir out; ln -s ../a out/link
            rm $(mktemp -p.)"""
        assert fork.evaluate(f"os.system({script!r})") == 0
        assert fork.evaluate("Path('appended').read_text()") == "parent\nclone\n"
        expression = "sorted(os.listdir()), Path('appended').read_text()"
        for member_id in (0, 2):
            assert fork.evaluate(expression, member_id) == [["appended", "deleted"], "parent\n"]
    wait_for_exits(fork)
    assert read_archive(view, fork.fork_id, 1) == {
        f"{view.directory}/appended": b"parent\nclone\n",
        f"{view.directory}/out/link": "../a",
    }
    log = view.pool.run_command("logs", fork.fork_id).stdout
    assert "has written 2 files" in log and f"flockfork logs {fork.fork_id} 1 --files" in log
    result = view.pool.run_command("logs", fork.fork_id, 2, "--files", check=False)
    assert result.returncode == 1 and "has left no archive" in result.stderr
    wait_until(lambda: not list(view.pool.directory.glob("host*/data/layers/*")))
    view.pool.run_command("remove", fork.fork_id)
    wait_until(lambda: not list(view.pool.directory.glob(f"host*/data/forks/{fork.fork_id}/*")))


def test_files_outlast_the_daemon_and_a_later_attempt(run_pool):
    with run_view_pool(run_pool, 3) as view:
        with view.start_fork(attempts=2) as fork:
            assert fork.evaluate("Path('first').write_text('data')") == 4
            host = fork.get_host()
            for fault in ("kill-daemon", "restart"):
                view.pool.inject_fault(host, fault)
            wait_until(lambda: fork.inspect_fork()["members"][-1]["attempt"] == 2)
            command = ["logs", fork.fork_id]
            wait_until(lambda: "--attempt 1" in view.pool.run_command(*command, check=False).stdout)
            files = read_archive(view, fork.fork_id, 1, "--attempt=1")
            assert files == {f"{view.directory}/first": b"data"}
            view.pool.run_command("kill", fork.fork_id)


def test_python_map_reports_a_file_that_only_a_clone_has(view):
    script = """import flockfork, os, sys
flockfork.map(os.system, ["rm $(mktemp -p.)", "touch output", "touch other"], clone_count=1)"""
    lines = view.run_flockfork("run", "--", sys.executable, "-c", script).stderr.splitlines()
    assert len(lines) == 1 and f"only clone 1 has '{view.directory}/o" in lines[0]


def test_python_map_reports_no_temporary_file_of_a_running_item(view):
    script = """import flockfork, os, time
def run_item(index):
    if index == 0:
        open("temporary", "w").close()
    while index < 2 and not os.path.exists("temporary") or index == 0 and not os.path.exists("go"):
        time.sleep(0.01)
    if index == 2:  # Item 1 has finished in this process.
        open("go", "w").close()
    if index == 0:
        os.remove("temporary")
        os.remove("go")
flockfork.map(run_item, range(3), clone_count=1, processes_per_clone=2)"""
    assert view.run_flockfork("run", "--", sys.executable, "-c", script).stderr == ""


def test_attempt_fails_if_its_files_cannot_be_kept(run_pool):
    with run_view_pool(run_pool, 2, disk_mib=64) as view:
        with view.start_fork() as fork:
            assert fork.evaluate("Path('large').write_bytes(bytes(40 << 20))") == 40 << 20
            assert "cannot keep the files" in fork.evaluate("os._exit(0)")["failure"]


def test_disk_without_room_for_a_cache_still_serves_reads(run_pool):
    with run_view_pool(run_pool, 3, settings={"files.cache_limit_mib": 0}) as view:
        view.run_script("head -c 3000000 /dev/urandom >data")
        with view.start_fork() as fork:
            fork.assert_clone_equals_parent("hashlib.md5(Path('data').read_bytes()).hexdigest()")


@pytest.mark.parametrize("seed", [pytest.param(0, marks=pytest.mark.emulated), 1, 2, 3])
def test_random_file_calls_equal_those_of_a_local_child(view, seed):
    script = Path(__file__).with_name("random_file_calls.py").read_text()
    view.run_program(sys.executable, "-c", script, "create", seed)
    command = [*AS_USER, sys.executable, "-c", script, "compare", seed]
    result = view.run_flockfork("run", "--", *command)
    clone_lines, child_lines = (text.splitlines() for text in result.stdout.split("\n\n"))
    assert clone_lines == child_lines
    assert {"EACCES", "EEXIST", "ENOENT", "EPERM", "None"} <= set(result.stdout.split())


@pytest.mark.parametrize("ending", ["cluster.commit_result(b'')", "os._exit(0)"])
def test_write_to_a_shared_mount_of_an_unknown_type_fails_the_clone(run_pool, ending):
    with run_view_pool(run_pool, 2, has_boot_ids=True) as view:
        with view.start_fork() as fork:
            script = "touch private $(mktemp); rm $(mktemp -p ../work)"
            assert fork.evaluate(f"os.system({script!r})") == 0
            fork.evaluate("cluster.commit_result(b'done')")  # The commit can precede the reply.
            assert fork.evaluate("cluster.read_result(1).decode()", member_id=0) == "done"
        with view.start_fork(attempts=2) as fork:
            assert fork.evaluate("os.system('mkdir ../work/new; touch ../work/new/part')") == 0
            # The error of a refused commit can precede the kill.
            assert fork.evaluate(ending) is not None
            assert fork.evaluate("cluster.join_clones()", member_id=0) == 0
            reason = fork.evaluate("cluster.get_member(1).failure_reason", member_id=0)
            assert f"{view.shared_directory}/new/part, which would not arrive" in reason


WRITER_SETUP = """
import time
def write_until_full(file):
    while True:
        file.write(bytes(1 << 20))
        time.sleep(0.02)
"""


@pytest.mark.parametrize("file", ["open('large', 'wb')", "tempfile.TemporaryFile(dir='.')"])
def test_writer_that_fills_the_disk_fails_no_other_clone(run_pool, file):
    with run_view_pool(run_pool, 2, disk_mib=300) as view, view.start_fork() as small_writer:
        view.run_script("chmod 1777 .")
        assert small_writer.evaluate("Path('small').write_text('small')") == 5
        with view.start_fork(setup=WRITER_SETUP, prefix=AS_USER) as large_writer:
            assert "has written the most" in str(large_writer.evaluate(f"write_until_full({file})"))
        # The result needs the space of the deleted layers.
        path = f"/proc/{view.pool.get_daemon_pid('host1')}/root{view.pool.directory}/host1/data"
        wait_until(lambda: shutil.disk_usage(path).free > 200 << 20)
        small_writer.evaluate("cluster.commit_result(b'result')")
        member = small_writer.inspect_fork()["members"][-1]
        assert member["state"] == "succeeded", member["failure_reason"]


def test_large_allocation_on_a_disk_with_room_kills_no_clone(run_pool):
    mount_script = 'cd "$0"; truncate -s 2G disk; mkfs.ext4 -q disk; mount -o loop disk data'
    with run_view_pool(run_pool, 2) as view:
        assign_boot_ids(view.pool, 2, mount_script)
        with view.start_fork(), view.start_fork() as writer:
            script = "for name in a b; do fallocate -l 500M $name && sleep 0.5; done"
            assert writer.evaluate(f"os.system({script!r})") == 0
