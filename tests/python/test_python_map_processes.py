"""The processes in which a clone of Python's map runs items."""

import sys
import textwrap

import pytest

PRELUDE = """
import ctypes, fcntl, functools, glob, itertools, os, pathlib, random, signal, subprocess
import threading, time
import flockfork
from pytest import raises

map_items = functools.partial(flockfork.map, clone_count=1, timeout=60)
libc = ctypes.CDLL(None)

def wait_until(condition):
    while not condition():
        time.sleep(0.01)

def record_start(index):
    with open(f"start.{index}", "a") as log:
        log.write("x")

def count_starts(index):
    return len(pathlib.Path(f"start.{index}").read_text())

def wait_for_items(index, item_count):
    record_start(index)
    wait_until(lambda: len(glob.glob("start.*")) >= item_count)
    return os.getpid()

def is_locked():
    with open("lock") as file:
        return libc.flock(file.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB) != 0

def create_hung_mount():
    fd = os.open("/dev/fuse", os.O_RDWR)
    assert libc.unshare(0x20000) == 0  # CLONE_NEWNS.
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fd  # It has no server.
    assert libc.mount(b"hung", b"mount", b"fuse", 0, options) == 0
    return fd

def count_siblings():
    return len(open(f"/proc/{os.getppid()}/task/{os.getppid()}/children").read().split())
"""


@pytest.fixture
def run_script(shared_pool, tmp_path):
    return lambda script: shared_pool.run_command(
        "run", "--", "env", "-C", tmp_path, sys.executable, "-c", PRELUDE + textwrap.dedent(script),
        timeout_seconds=180,
    )


@pytest.mark.parametrize("keywords, expected", [
    ("", "core_count"), ("core_count=1", "1"), ("memory_mib=200", "1"),
    ("core_count=min(core_count, 2), memory_mib=200", "min(core_count, 2)"),
    ("core_count=1, processes_per_clone=3", "3"),
], ids="default one_core memory cores_and_memory fixed".split())
def test_process_count_follows_the_keywords(run_script, keywords, expected):
    run_script(f"""
        (core_count,) = map_items(lambda _: len(os.sched_getaffinity(0)), [0])
        def get_pid(index):
            time.sleep(0.1)
            return wait_for_items(index, {expected})
        assert len(set(map_items(get_pid, range(3 * {expected} + 3), {keywords}))) == {expected}
    """)


def test_processes_start_on_demand(run_script):
    run_script("""
        def count_processes(index):
            wait_for_items(index, 3)
            time.sleep(0.5)
            return count_siblings()
        assert map_items(count_processes, range(3), processes_per_clone=32) == [3] * 3
        with raises(ValueError, match="processes_per_clone=0 must be 1 to 256"):
            map_items(abs, [0], processes_per_clone=0)
    """)


def test_items_that_occupy_all_cores_run_one_at_a_time(run_script):
    run_script("""
        def start_load():  # Its processes stay runnable, but leave the cores to other tests.
            for _ in range(4):
                subprocess.Popen(["nice", "-n19", "sh", "-c", "while :; do :; done"])
        def get_pid(_):
            time.sleep(0.05)
            return os.getpid()
        core_count = min(len(os.sched_getaffinity(0)), 2)
        pids = flockfork.imap(
            get_pid, range(2000), 1, timeout=60, core_count=core_count, initializer=start_load)
        assert any(len(list(run)) == 20 for run in (
            itertools.islice(group, 20) for _, group in itertools.groupby(pids)))
    """)


def test_processes_have_distinct_ids_and_random_values(run_script, tmp_path):
    (tmp_path / "hook.c").write_text("void store_id(int id, int* result) { *result = id; }")
    run_script("""
        import numpy, ssl, tempfile
        subprocess.run("cc -shared -fPIC hook.c -o hook.so".split(), check=True)
        native_id, calls = ctypes.c_uint(), []
        flockfork.register_clone_hook(calls.append)
        flockfork.register_clone_hook(numpy.random.seed)
        ctypes.CDLL("libflockfork.so.0").ff_register_clone_hook(
            ctypes.CDLL("./hook.so").store_id, ctypes.byref(native_id))
        def draw_values():
            generators = random.random, numpy.random.random, tempfile.mktemp
            return ssl.RAND_bytes(8), *(generate() for generate in generators)
        def get_values(index):
            hook_id, initializer_call = calls
            assert hook_id == native_id.value
            return hook_id, wait_for_items(index, 6), *draw_values()
        draw_values()
        rows = map_items(get_values, range(6), clone_count=2, processes_per_clone=3,
                         initializer=lambda: calls.append(None))
        assert [len(set(column)) for column in zip(*rows)] == [6] * 6, rows
        assert sorted(row[0] for row in rows) == [1, 2, 1025, 1026, 2049, 2050]
    """)


def test_host_holds_one_copy_of_the_data_of_the_parent(run_script):
    run_script("""
        import gc, zlib
        data, rows = os.urandom(1 << 20) * 128, [[index] for index in range(1 << 20)]
        def read_data(index):
            wait_for_items(index, 4)
            checksum = zlib.crc32(data)
            gc.collect()
            return checksum, int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0])
        for checksum, anonymous_kib in map_items(read_data, range(4), processes_per_clone=4):
            assert checksum == zlib.crc32(data) and anonymous_kib < 48 << 10, anonymous_kib
    """)


def test_each_process_has_its_own_file_offsets(run_script):
    run_script("""
        import tempfile
        pathlib.Path("bytes").write_bytes(bytes(range(256)))
        fd, other_fd = os.open("bytes", os.O_RDONLY), os.open("bytes", os.O_RDONLY)
        duplicate_fd, unlinked_file = os.dup(fd), tempfile.TemporaryFile(buffering=0)
        unlinked_file.write(bytes(range(256)))
        def read_bytes(offset):
            os.lseek(fd, offset, os.SEEK_SET)
            unlinked_file.seek(offset)
            wait_for_items(offset, 4)
            fds = fd, duplicate_fd, other_fd, unlinked_file.fileno()
            return [os.read(each_fd, 1)[0] for each_fd in fds]
        offsets = [10, 20, 30, 40]
        values = map_items(read_bytes, offsets, processes_per_clone=4)
        assert values == [[offset, offset + 1, 0, offset] for offset in offsets], values
    """)


@pytest.mark.parametrize("crash, cause", [
    ("ctypes.string_at(0)", "signal 11"), ("os._exit(0)", "status 0"),
    ("os.kill(os.getpid(), signal.SIGKILL)", "signal 9"),
], ids=["segfault", "exit", "kill"])
def test_crash_names_its_item_and_repeats_no_sibling(run_script, crash, cause):
    run_script(f"""
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        def run_item(index):
            wait_for_items(index, 3)
            if index == 2:
                {crash}
            wait_until(lambda: count_starts(2) == 3)
        with raises(flockfork.CloneFailedError, match="item 2 failed.*max_attempts=3.*{cause}"):
            map_items(run_item, range(3), processes_per_clone=3)
        assert [count_starts(index) for index in range(3)] == [1, 1, 3]
    """)


def test_crash_names_one_item_of_a_task_or_the_initializer(run_script):
    run_script("""
        with raises(flockfork.CloneFailedError, match="item 50007 failed"):
            map_items(lambda index: index == 50007 and os._exit(1), range(100_000), max_attempts=1)
        with raises(flockfork.CloneFailedError, match="the initializer failed.*status 7"):
            map_items(abs, range(4), initializer=os._exit, initargs=[7])
    """)


def test_crash_ends_only_the_descendants_of_its_item(run_script):
    run_script("""
        hook_ids = []
        flockfork.register_clone_hook(hook_ids.append)
        def start_daemon(lock_path):  # It holds the lock, in a session of its own.
            fd = os.open(lock_path, os.O_CREAT | os.O_RDWR)
            fcntl.flock(fd, fcntl.LOCK_EX)
            subprocess.run(["setsid", "--fork", "sleep", "600"], pass_fds=[fd], check=True)
            os.close(fd)
        def run_item(index):
            if index == 0:
                start_daemon("lock")
                wait_for_items(index, 2)
                wait_until(pathlib.Path("done").exists)
                return is_locked(), *hook_ids
            if not os.path.exists("other_lock"):
                start_daemon("other_lock")
                wait_for_items(index, 2)
                os.abort()
            fcntl.flock(os.open("other_lock", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
            pathlib.Path("done").touch()
            return True, *hook_ids
        assert map_items(run_item, range(2), processes_per_clone=2) == [(True, 1), (True, 2049)]
    """)


def test_stall_moves_its_item_and_repeats_no_sibling(run_script):
    run_script("""
        clone_ids = []
        flockfork.register_clone_hook(lambda hook_id: clone_ids.append(hook_id % 1024))
        def run_item(index):
            if index == 3 and os.path.exists("mount"):
                was_locked = is_locked()
                pathlib.Path("done").touch()
                return not was_locked and not os.path.exists(f"stalled.{clone_ids[0]}")
            if index == 3:
                pathlib.Path(f"stalled.{clone_ids[0]}").touch()
            wait_for_items(index, 4)
            if index == 3:
                os.mkdir("mount")
                fcntl.flock(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
                subprocess.run(["cat", "mount/table"], pass_fds=[create_hung_mount()])
            if os.path.exists(f"stalled.{clone_ids[0]}"):
                wait_until(pathlib.Path("done").exists)
            return True
        values = flockfork.map(
            run_item, range(4), 2, min_clone_count=2, max_attempts=1, processes_per_clone=2)
        assert values == [True] * 4 and [count_starts(index) for index in range(3)] == [1] * 3
    """)


def test_clone_ends_once_all_of_its_items_have_stalled(run_script):
    run_script("""
        clone_ids = []
        flockfork.register_clone_hook(lambda hook_id: clone_ids.append(hook_id % 1024))
        os.mkdir("mount")
        def run_item(index):
            wait_for_items(index, 4)
            if count_starts(index) > 1:
                wait_until(lambda: not is_locked())
            elif clone_ids[0] == 1:
                fcntl.flock(fd := os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_SH)
                # Without the item's RLIMIT_LOCKS, it holds the lock until the clone ends.
                subprocess.Popen(["prlimit", "--locks=unlimited", "sleep", "600"], pass_fds=[fd])
                create_hung_mount()
                open("mount/table")
        flockfork.map(run_item, range(4), 2, min_clone_count=2, processes_per_clone=2)
        assert sorted(map(count_starts, range(4))) == [1, 1, 2, 2]
    """)


def test_items_fork_beside_their_siblings(run_script):
    run_script("""
        data = os.urandom(8 << 20)
        def compute_sums(index):
            wait_for_items(index, 2)
            with flockfork.fork(1, timeout=60) as cluster:
                if cluster.is_clone:
                    cluster.commit_result(b"%d" % sum(data))
            if (pid := os.fork()) == 0:
                os._exit(sum(data) % 256)
            exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            return int(cluster.read_result(1)), *map_items(sum, [data]), exit_code
        expected = sum(data), sum(data), sum(data) % 256
        assert map_items(compute_sums, range(2), processes_per_clone=2) == [expected] * 2
    """)


def test_interrupt_ends_every_process(run_script):
    run_script("""
        def hold_lock(index):
            fcntl.flock(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_SH)
            record_start(index)
            time.sleep(600)
        def interrupt_parent():
            wait_for_items("parent", 4)
            signal.raise_signal(signal.SIGINT)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        threading.Thread(target=interrupt_parent).start()
        with raises(KeyboardInterrupt):
            map_items(hold_lock, range(3), processes_per_clone=3)
        assert not is_locked()
    """)


def test_idle_event_loop_of_the_parent_reports_no_event_of_a_sibling(run_script):
    run_script("""
        import asyncio
        loop = asyncio.new_event_loop()
        async def is_pipe_readable(index):
            read_fd, write_fd = os.pipe()
            readable_event = asyncio.Event()
            loop.add_reader(os.dup2(read_fd, 100), readable_event.set)
            os.write(write_fd, b"x" * index)
            wait_for_items(index, 2)
            for _ in range(3):
                await asyncio.sleep(0)
            wait_for_items(index + 2, 4)
            return readable_event.is_set()
        run_item = lambda index: loop.run_until_complete(is_pipe_readable(index))
        assert map_items(run_item, range(2), processes_per_clone=2) == [False, True]
    """)
