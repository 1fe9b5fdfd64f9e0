"""The processes in which a clone of Python's map runs items."""

import sys
import textwrap

import pytest

PRELUDE = """
import functools, glob, os, random, time
import flockfork

map_items = functools.partial(flockfork.map, clone_count=1, timeout=60)

def wait_for_processes(process_count):
    with open("/proc/self/comm", "w") as file:
        file.write("item")
    paths = "/proc/[0-9]*/comm"
    while sum(open(path).read() == "item\\n" for path in glob.glob(paths)) < process_count:
        time.sleep(0.01)
    return os.getpid()
"""


@pytest.fixture
def run_script(shared_pool):
    return lambda script: shared_pool.run_command(
        "run", "--", sys.executable, "-c", PRELUDE + textwrap.dedent(script)
    )


def test_process_count_follows_the_cores(run_script):
    run_script("""
        (core_count,) = map_items(lambda _: len(os.sched_getaffinity(0)), [0])
        assert len(set(map_items(wait_for_processes, [core_count] * 200))) == core_count
        assert len(set(map_items(wait_for_processes, [1] * 200, core_count=1))) == 1
    """)


def test_each_process_runs_the_hooks_and_the_initializer_once(run_script):
    run_script("""
        calls = []
        flockfork.register_clone_hook(calls.append)
        values = map_items(
            lambda _: (wait_for_processes(3), *calls), range(12), processes_per_clone=3,
            initializer=lambda: calls.append(random.random()),
        )
        pids, clone_ids, random_values = map(set, zip(*values))
        assert (len(pids), clone_ids, len(random_values)) == (3, {1}, 3), values
    """)


def test_processes_share_the_data_of_the_parent(run_script):
    run_script("""
        import zlib
        data = os.urandom(1 << 20) * 128

        def read_data(_):
            wait_for_processes(4)
            checksum = zlib.crc32(data)
            return checksum, int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0])

        for checksum, anonymous_kib in map_items(read_data, range(4), processes_per_clone=4):
            assert checksum == zlib.crc32(data) and anonymous_kib < 48 << 10, anonymous_kib
    """)


def test_each_process_has_its_own_file_offsets(run_script, tmp_path):
    path = tmp_path / "bytes"
    path.write_bytes(bytes(range(256)))
    run_script(f"""
        fd, other_fd = os.open("{path}", os.O_RDONLY), os.open("{path}", os.O_RDONLY)
        duplicate_fd = os.dup(fd)

        def read_bytes(offset):
            os.lseek(fd, offset, os.SEEK_SET)
            wait_for_processes(4)
            return [*os.read(fd, 1), *os.read(duplicate_fd, 1), *os.read(other_fd, 1)]

        values = map_items(read_bytes, [10, 20, 30, 40], processes_per_clone=4)
        assert values == [[offset, offset + 1, 0] for offset in (10, 20, 30, 40)], values
    """)
