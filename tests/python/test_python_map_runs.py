"""An item of flockfork.map has one run at a time, and no run outlives the call."""

import fcntl
import sys
import textwrap

import pytest
from local_pool import wait_until

PRELUDE = """
import fcntl, os, pathlib, random, sys, time
import flockfork
from pytest import raises

def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.01)

def record_start(name):
    with open(name, "a") as log:
        log.write("start ")

def hold_lock():  # Until the process exits.
    fcntl.flock(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    pathlib.Path("locked").touch()
    time.sleep(600)

def is_locked():
    with open("lock") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
"""


def format_command(directory, script):
    script = PRELUDE + textwrap.dedent(script)
    return "run", "--", "env", "-C", directory, sys.executable, "-c", script


@pytest.mark.parametrize("name", ["map", "imap"])
def test_slow_item_runs_once(shared_pool, tmp_path, name):
    shared_pool.run_command(*format_command(tmp_path, f"""
        def run_item(index):
            record_start(str(index))
            time.sleep(3 if index == 0 else 0)
        list(flockfork.{name}(run_item, range(20), 3, timeout=60))
    """))
    assert [path.read_text() for path in tmp_path.iterdir()] == ["start "] * 20


def test_items_of_unequal_length_write_complete_files(shared_pool, tmp_path):
    shared_pool.run_command(*format_command(tmp_path, """
        def write_file(rank):
            record_start(f"{job_index}.{rank}.log")
            with open(f"{job_index}.{rank}", "w") as file:
                for _ in range(24 // rank):
                    time.sleep(0.01)
                    file.write(str(rank) * 10000)
        for job_index in range(50):
            ranks = random.Random(job_index).sample(range(1, 9), 8)
            flockfork.map(write_file, ranks, 3, timeout=60)
            for rank in ranks:
                assert open(f"{job_index}.{rank}").read() == str(rank) * 10000 * (24 // rank)
                assert open(f"{job_index}.{rank}.log").read() == "start "
    """), timeout_seconds=300)


@pytest.mark.parametrize("call", [
    "with raises(ZeroDivisionError): flockfork.map(run_item, [0, 2], 2, timeout=60)",
    "values = flockfork.imap(run_item, [1, 2], 2, timeout=60); next(values); values.close()",
], ids=["exception", "closed_generator"])
def test_no_run_outlives_an_early_return(shared_pool, tmp_path, call):
    shared_pool.run_command(*format_command(tmp_path, f"""
        def run_item(number):
            hold_lock() if number == 2 else wait_for_file("locked")
            return 1 / number
        {call}
        assert not is_locked()
    """))


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_item_of_a_faulty_host_runs_elsewhere(create_pool, tmp_path, action):
    pool = create_pool(3)
    parent = pool.start_command(*format_command(tmp_path, f"""
        def run_item(_):
            if not os.path.exists("locked"):
                hold_lock()
            while "{action}" == "isolate" and is_locked():  # The first run must end by itself.
                time.sleep(0.01)
            return "done"
        print(*flockfork.map(run_item, [0], 1, queue_timeout=60))
    """))
    wait_until((tmp_path / "locked").exists)
    fork = pool.read_json("inspect", pool.read_json("forks")[0]["fork_id"])
    pool.inject_fault(fork["members"][-1]["host"], action)
    assert parent.communicate(timeout=120)[0] == "done\n"


def test_clone_writes_no_buffer_after_the_call(shared_pool, tmp_path):
    shared_pool.run_command(*format_command(tmp_path, """
        def open_output():
            global output
            output = open("output", "w")
            fcntl.flock(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
        flockfork.map(lambda _: output.write("late"), [0], 1, initializer=open_output, timeout=60)
        contents = open("output").read()
        while is_locked():
            time.sleep(0.01)
        assert open("output").read() == contents
    """))


def test_pause_of_the_parents_host_costs_no_attempt(create_pool, tmp_path):
    pool = create_pool(2)
    parent = pool.start_command(*format_command(tmp_path, """
        def run_item(_):
            if not os.path.exists("locked"):
                hold_lock()
            return "done"
        print(*flockfork.map(run_item, [0], 1, timeout=60, max_attempts=1))
    """))
    wait_until((tmp_path / "locked").exists)
    pool.inject_fault("host0", "pause")
    with open(tmp_path / "lock") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)  # Waits until the first run has been killed.
    pool.inject_fault("host0", "resume")
    assert parent.communicate(timeout=120)[0] == "done\n"


def test_item_on_a_hung_mount_runs_elsewhere(shared_pool, tmp_path):
    shared_pool.run_command(*format_command(tmp_path, """
        import ctypes, subprocess
        def run_item(index):
            if index == 0 and not os.path.exists("mount"):
                os.mkdir("mount")
                fcntl.flock(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
                libc, fd = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
                assert libc.unshare(0x20000) == 0  # CLONE_NEWNS.
                subprocess.run(["mount", "--make-rprivate", "/"], check=True)
                options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fd  # It has no server.
                assert libc.mount(b"hung", b"mount", b"fuse", 0, options) == 0
                open("mount/table")
            return index == 1 or not is_locked()
        assert flockfork.map(run_item, [0, 1], 2, min_clone_count=2, max_attempts=1) == [True] * 2
    """), timeout_seconds=120)
