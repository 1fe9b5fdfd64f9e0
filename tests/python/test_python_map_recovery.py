"""After a restart of its daemon, flockfork.map continues from the instant of its call."""

import sys
import textwrap

import pytest

# Calls change_state and restarts the daemon while item 1 runs.
PRELUDE = """
import os, pathlib, subprocess, sys, threading, time
import flockfork
from pytest import raises

def restart_daemon():
    for action in ("kill-daemon", "restart"):
        subprocess.run([sys.argv[1], "local", "fault", "host0", action], check=True)

def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.01)

def map_across_restart(function, change_state):
    def run_item(index):
        if index == 1:
            pathlib.Path("started").touch()
            wait_for_file("gate")
        return function()
    def inject_fault():
        wait_for_file("started")
        change_state()
        restart_daemon()
        pathlib.Path("gate").touch()
    threading.Thread(target=inject_fault, daemon=True).start()
    return flockfork.map(  # With one process, item 0 finishes before the fault.
        run_item, range(2), 1, timeout=60, queue_timeout=60, processes_per_clone=1)
"""


@pytest.fixture
def run_script(create_pool, tmp_path):
    pool = create_pool(2, settings={"max_clone_count": 1})
    return lambda script: pool.run_command(
        "run", "--", "env", "-C", tmp_path, sys.executable, "-c",
        PRELUDE + textwrap.dedent(script), pool.flockfork_path,
    )


def test_remaining_items_see_the_state_of_the_call(run_script):
    run_script("""
        import asyncio, gc, signal
        loop = asyncio.new_event_loop()
        child = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        pathlib.Path("input").write_text("text")
        versions, scratch, file = [1], bytearray([7]) * 10000, open("input", "rb", buffering=0)
        def read_state():
            with raises(OSError):
                child.stdout.read(1)
            signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [])
            return versions[-1], sum(scratch), file.tell(), signal_mask, gc.isenabled()
        def change_state():
            versions.append(2)
            file.read()
            child.communicate()  # It must see the end of its input.
        flockfork.mark_scratch(scratch)
        assert map_across_restart(read_state, change_state) == [(1, 0, 0, set(), True)] * 2
    """)


@pytest.mark.parametrize("setup", [
    "memory = mmap.mmap(-1, 1); read = lambda: memory[0]; change = lambda: memory.write(b'x')",
    "(path := pathlib.Path('input')).touch(); read = path.open('rb', buffering=0).read; "
    "change = lambda: path.write_text('x')",
    "file = open('input', 'w+b', buffering=0); file.truncate(65 << 20); "
    "read = lambda: file.read(1); change = lambda: file.write(b'x')",
    "import tempfile; file = tempfile.TemporaryFile(buffering=0); file.truncate(1); "
    "memory = mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY); "
    "read = lambda: memory[0]; change = lambda: file.write(b'x')",
], ids=["shared_memory", "file", "large_writable_file", "private_mapping"])
def test_changed_shared_state_fails_the_job(run_script, setup):
    run_script(f"""
        import mmap
        {setup}
        with raises(flockfork.FlockforkError, match="has changed since the call"):
            map_across_restart(read, change)
    """)


MAPPED_FILE_SETUP = """
        import ctypes, mmap
        map_file = ctypes.CDLL(None).mmap
        map_file.restype = ctypes.c_void_p
        pathlib.Path("input").write_text("old")
        file = open("input", "rb")
        address = map_file(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_PRIVATE,
                           file.fileno(), ctypes.c_long(0))
        read = lambda: ctypes.string_at(address, 3)
"""


@pytest.mark.parametrize("is_open", [False, True], ids=["mapped", "open"])
@pytest.mark.parametrize("concealment", [
    "os.utime('input', ns=(status.st_atime_ns, status.st_mtime_ns))",
    "os.rename('input', 'renamed')",
    "os.remove('input')",
], ids=["restored_time", "rename", "removal"])
def test_concealed_rewrite_fails_the_job(run_script, is_open, concealment):
    run_script(MAPPED_FILE_SETUP + f"""
        if not {is_open}:
            file.close()
        def rewrite_file():
            status = os.stat("input")
            os.write(os.open("input", os.O_WRONLY), b"new")
            {concealment}
        with raises(flockfork.FlockforkError, match="has changed since the call"):
            map_across_restart(read, rewrite_file)
    """)


def test_mapped_write_to_a_removed_file_fails_the_job(run_script):
    run_script(MAPPED_FILE_SETUP + """
        file.close()
        def rewrite_file():
            with open("input", "r+b") as writable_file:
                mmap.mmap(writable_file.fileno(), 0)[:] = b"new"
            os.remove("input")
        with raises(flockfork.FlockforkError, match="has changed since the call"):
            map_across_restart(read, rewrite_file)
    """)


@pytest.mark.parametrize("change", [
    "os.rename('input', 'renamed')", "os.remove('input')", "os.chmod('input', 0o600)"
], ids=["rename", "removal", "mode"])
def test_job_forks_again_after_a_change_that_keeps_the_contents(run_script, change):
    run_script(MAPPED_FILE_SETUP + f"""
        assert map_across_restart(read, lambda: {change}) == [b"old"] * 2
    """)


def test_remaining_items_read_a_writable_file_as_of_the_call(run_script):
    run_script("""
        import sqlite3
        file = open("input", "w+b", buffering=0)
        os.pwrite(file.fileno(), b"old", 0)
        file.seek(1)
        database = sqlite3.connect("history", isolation_level=None, check_same_thread=False)
        database.execute("CREATE TABLE lines AS SELECT 1 AS value")
        def read_files():
            with raises(OSError):
                file.write(b"x")
            with raises(sqlite3.ProgrammingError):
                database.execute("SELECT value FROM lines")
            return os.pread(file.fileno(), 9, file.tell())
        def change_files():
            file.write(b"new")
            database.execute("UPDATE lines SET value = 2")
        assert map_across_restart(read_files, change_files) == [b"ld"] * 2
    """)


@pytest.mark.parametrize("is_mapped", [False, True])
def test_file_with_a_moved_offset_fails_in_later_forks(run_script, is_mapped):
    run_script(f"""
        import mmap
        pathlib.Path("input").write_text("record")
        fd, parent_pid = os.open("input", os.O_RDONLY), os.getpid()
        memory = {is_mapped} and mmap.mmap(fd, 0, access=mmap.ACCESS_COPY)
        def wait_for_moved_offset():
            while os.getppid() == parent_pid and os.lseek(fd, 0, os.SEEK_CUR) == 0:
                time.sleep(0.01)
        def read_record():
            with raises(OSError):
                os.read(fd, 6)
            assert os.fstat(fd).st_size == 6
        # The first hook stands for another thread.
        os.register_at_fork(
            after_in_parent=lambda: os.getpid() == parent_pid and os.read(fd, 3),
            after_in_child=wait_for_moved_offset)
        assert map_across_restart(read_record, lambda: None) == [None] * 2
    """)


@pytest.mark.parametrize("directory", [".", "/dev/shm"], ids=["disk", "tmpfs"])
def test_mapped_write_of_another_process_fails_the_job(run_script, directory):
    run_script(f"""
        import mmap, multiprocessing, tempfile
        temporary_file = tempfile.NamedTemporaryFile(dir="{directory}")
        file = open(temporary_file.name, "rb", buffering=0)
        os.truncate(file.name, 1)
        connection, writer_connection = multiprocessing.Pipe()
        def write_values():
            memory = mmap.mmap(os.open(file.name, os.O_RDWR), 0)
            while True:
                memory[0] = writer_connection.recv()
                writer_connection.send(None)
        def write_value(value):
            connection.send(value)
            connection.recv()
        multiprocessing.get_context("fork").Process(target=write_values, daemon=True).start()
        write_value(1)
        with raises(flockfork.FlockforkError, match="has changed since the call"):
            map_across_restart(file.read, lambda: write_value(2))
    """)


LARGE_TMPFS_FILE_SETUP = """
        import mmap, tempfile
        directory = tempfile.TemporaryDirectory(dir="/dev/shm")
        path = pathlib.Path(directory.name, "index")
        path.write_bytes(b"1")
        os.truncate(path, 300 << 20)
        file = path.open("rb")
        index = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
"""


def test_job_with_a_large_index_on_tmpfs_forks_again(run_script):
    run_script(LARGE_TMPFS_FILE_SETUP + """
        assert map_across_restart(lambda: index[:1], int) == [b"1", b"1"]
    """)


@pytest.mark.parametrize("ending", ["writers.append(memory)", "memory.close()"])
def test_mapped_write_to_a_large_file_on_tmpfs_fails_the_job(run_script, ending):
    run_script(LARGE_TMPFS_FILE_SETUP + f"""
        writers = []
        def write_value():
            with path.open("r+b") as writable_file:
                memory = mmap.mmap(writable_file.fileno(), 1)
            assert memory[:1] == b"1"  # After this read fault, the write sets no timestamp.
            memory[:1] = b"2"
            {ending}
        with raises(flockfork.FlockforkError, match="may have had a writer"):
            map_across_restart(lambda: index[:1], write_value)
    """)


def test_job_survives_a_restart_of_the_daemon_during_its_first_fork(run_script):
    run_script("""
        parent_pid = os.getpid()
        def restart_before_capture():
            if os.getppid() == parent_pid and not os.path.exists("restarted"):
                pathlib.Path("restarted").touch()
                restart_daemon()
        os.register_at_fork(after_in_parent=restart_before_capture)
        assert flockfork.map(abs, [-1, -2], 1, timeout=60, queue_timeout=60) == [1, 2]
        assert os.path.exists("restarted")
    """)


def test_accepted_job_forks_again_on_a_draining_host(run_script):
    run_script("""
        def drain_host():
            drain = subprocess.Popen([sys.argv[1], "drain", "host0"])
            while b"draining" not in subprocess.check_output([sys.argv[1], "hosts"]):
                time.sleep(0.05)
            drain.kill()
        assert map_across_restart(int, drain_host) == [0, 0]
    """)


def test_job_waits_for_a_daemon_that_stays_down(run_script):
    run_script("""
        def restart_daemon():
            subprocess.run([sys.argv[1], "local", "fault", "host0", "kill-daemon"], check=True)
            time.sleep(17)
            subprocess.run([sys.argv[1], "local", "fault", "host0", "restart"], check=True)
        assert map_across_restart(int, int) == [0, 0]
    """)


@pytest.mark.parametrize(
    "command, earlier_restart_count", [("kill", 0), ("kill", 1), ("remove", 0)]
)
def test_kill_while_the_daemon_is_down_ends_the_job(run_script, command, earlier_restart_count):
    run_script(f"""
        import json
        def run_command(*arguments):
            return subprocess.check_output([sys.argv[1], *arguments], text=True)
        def restart_daemon(restart_without_kill=restart_daemon):
            for _ in range({earlier_restart_count}):
                os.remove("started")
                restart_without_kill()
                wait_for_file("started")
            forks = json.loads(run_command("forks", "--json"))
            run_command("local", "fault", "host0", "kill-daemon")
            for fork in forks:
                command = [sys.argv[1], "{command}", fork["fork_id"]]
                run_command("local", "exec", "host1", "--", *command)
            run_command("local", "fault", "host0", "restart")
        with raises(flockfork.FlockforkError, match="was killed"):
            map_across_restart(int, int)
    """)


def test_job_does_not_fork_again_while_a_kill_is_unknown(run_script):
    run_script("""
        import errno
        def fail_next_queries():
            results = iter([-errno.ETIMEDOUT, -errno.ECANCELED])
            get_wait_reason = lambda handle, buffer, capacity: 0 if buffer else next(results)
            flockfork._library.library.ff_get_wait_reason = get_wait_reason
        with raises(flockfork.FlockforkError, match="was killed"):
            map_across_restart(int, fail_next_queries)
    """)


def test_buffered_output_of_the_parent_is_not_repeated(run_script):
    result = run_script("""
        sys.stdout, parent_pid = open(1, "w", closefd=False), os.getpid()
        os.register_at_fork(before=lambda: os.getpid() == parent_pid and print("text"))
        map_across_restart(int, int)
    """)
    assert result.stdout == "text\n"


def test_restart_during_the_submission(run_script):
    run_script("""
        queue_type = flockfork._tasks.TaskQueue
        submit_task = queue_type.submit_task
        def restart_and_submit(*arguments):
            queue_type.submit_task = submit_task
            submit_task(*arguments)
            restart_daemon()
        queue_type.submit_task = restart_and_submit
        assert flockfork.map(abs, [-1, -2], timeout=60, queue_timeout=60) == [1, 2]
    """)


def test_restart_does_not_renew_the_queue_timeout(run_script):
    run_script("""
        import logging, re
        if flockfork.fork(1, timeout=60).is_clone:
            threading.Event().wait()
        handler = logging.Handler()
        def restart_once(record):
            handler.emit = lambda record: None
            restart_daemon()
        handler.emit = restart_once  # The first record says that the job is queued.
        logging.getLogger("flockfork").addHandler(handler)
        with raises(flockfork.TooFewHostsError) as failure:
            flockfork.map(abs, [1], timeout=60, queue_timeout=10)
        assert float(re.search("queue timeout of (.*) s expired", str(failure.value))[1]) < 10
    """)
