"""The end of a parent's PID namespace or cgroup kills its snapshot, whose pages clones need."""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from local_pool import FLOCKFORK_PATH, wait_until

SYSCALL_PROCESS_MRELEASE = 448
SANDBOX = ["bwrap", "--unshare-pid", "--die-with-parent", "--dev-bind", "/", "/", "--proc", "/proc"]
# The clone reads its data once the file `gate` exists.
SCRIPT = """
import hashlib, mmap, os, time, flockfork
with open("data", "rb") as file:
    data = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
data.write(os.urandom(len(data)))
digest = hashlib.sha256(data).digest()
cluster = flockfork.fork(1, timeout=60, max_attempts=1)
if cluster.is_clone:
    while not os.path.exists("gate"):
        time.sleep(0.05)
    print("equal" if hashlib.sha256(data).digest() == digest else "different", flush=True)
    os._exit(0)
print(cluster.fork_id, os.readlink("/proc/self/ns/pid"), flush=True)
input()
"""


def list_processes(namespace):
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(path / "ns/pid") == namespace and read_state(path.name) != "Z":
                pids.append(int(path.name))
    return pids


def read_state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


def discard_stopped_process(namespace):
    """Acts as the OOM killer does."""
    for pid in list_processes(namespace):
        with contextlib.suppress(OSError), os.fdopen(os.pidfd_open(pid)) as pidfd:
            if read_state(pid) == "t":
                return ctypes.CDLL(None).syscall(SYSCALL_PROCESS_MRELEASE, pidfd.fileno(), 0) == 0
    return False


@pytest.mark.parametrize(
    "is_memory_discarded", [pytest.param(False, marks=pytest.mark.emulated), True]
)
def test_clone_fetches_pages_after_the_sandbox_has_ended(
    create_pool, request, tmp_path, is_memory_discarded
):
    settings = {"source_timeout_seconds": 3} if is_memory_discarded else {}
    pool = create_pool(2, settings=settings)
    (tmp_path / "data").write_bytes(bytes(32 << 20))
    parent = pool.start_command("run", "--", *SANDBOX, sys.executable, "-c", SCRIPT, cwd=tmp_path)
    assert (line := parent.stdout.readline()), parent.communicate()[1]
    fork_id, namespace = line.split()
    # An open namespace keeps its inode number, which another test's could get otherwise.
    namespace_file = open(f"/proc/{list_processes(namespace)[0]}/ns/pid")
    request.addfinalizer(namespace_file.close)
    daemon_pid = pool.get_daemon_pid("host0")
    if is_memory_discarded:
        os.kill(daemon_pid, signal.SIGSTOP)  # Delays the copy.
    parent.stdin.write("\n")
    parent.stdin.flush()
    if is_memory_discarded:
        wait_until(lambda: discard_stopped_process(namespace))
        os.kill(daemon_pid, signal.SIGCONT)
    wait_until(lambda: not list_processes(namespace))  # While the clone still runs.
    (tmp_path / "gate").touch()
    outcome = pool.run_command("wait", fork_id, check=not is_memory_discarded)
    log = pool.run_command("logs", fork_id).stdout
    assert "different" not in log and ("equal" in log or "page source lost" in outcome.stderr)


@pytest.fixture
def child_cgroup():
    """A cgroup of version 2 below this process's own."""
    command = ["findmnt", "--types=cgroup2", "--first-only", "--noheadings", "--output=TARGET"]
    root = subprocess.check_output(command, text=True).strip()
    own_path = Path("/proc/self/cgroup").read_text().partition("0::")[2].strip()
    cgroup = Path(tempfile.mkdtemp(prefix="flockfork-test-", dir=root + own_path))
    yield cgroup
    wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text())
    cgroup.rmdir()


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_clone_fetches_pages_after_the_cgroup_has_ended(
    child_cgroup, create_pool, tmp_path, signal_name
):
    pool = create_pool(2, settings={"standby": False, "source_timeout_seconds": 30})
    (tmp_path / "data").write_bytes(bytes(32 << 20))
    launcher = ["sh", "-c", f'echo $$ >{child_cgroup}/cgroup.procs && exec "$@"', "sh"]
    parent = pool.start_command("run", "--", *launcher, sys.executable, "-c", SCRIPT, cwd=tmp_path)
    assert (line := parent.stdout.readline()), parent.communicate()[1]
    if signal_name == "SIGKILL":
        (child_cgroup / "cgroup.kill").write_text("1")
    else:  # As systemd stops a unit.
        for pid in (child_cgroup / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGTERM)
    wait_until(lambda: not (child_cgroup / "cgroup.procs").read_text())
    (tmp_path / "gate").touch()
    pool.run_command("wait", line.split()[0])
    assert "equal" in pool.run_command("logs", line.split()[0]).stdout


def test_job_ends_when_its_command_is_killed_as_the_init_process(shared_pool, tmp_path):
    (tmp_path / "reads.fq").write_text("@read\nACGT\n+\nIIII\n")
    script = "import sys, time; open(sys.argv[1]).read() and time.sleep(600)"
    options = ["--clones=1", "--input=reads.fq", "--output=killed_init.txt"]
    job = [FLOCKFORK_PATH, "map", *options, "--", sys.executable, "-c", script, "{}"]
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", *job]
    runtime = shared_pool.start_command("local", "exec", "host0", "--", *command, cwd=tmp_path)

    def is_job_running():
        rows = shared_pool.read_json("forks")
        return any("killed_init" in row["label"] and row["state"] == "running" for row in rows)

    wait_until(lambda: is_job_running() or runtime.poll() is not None)
    assert runtime.poll() is None, runtime.communicate()[1]
    init_pid = int(Path(f"/proc/{runtime.pid}/task/{runtime.pid}/children").read_text())
    os.kill(init_pid, signal.SIGKILL)
    runtime.wait(timeout=60)
    wait_until(lambda: not is_job_running())
