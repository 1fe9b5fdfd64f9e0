"""Error messages name only the options and parameters that their reader can set."""

import os
import re
import sys

import pytest

C_NAMES = r"\bff_|_ms\b|memory_bytes"
CRASH_SCRIPT = "import os, sys; open(sys.argv[1]).read() and os.abort()"
SOCKET_SCRIPT = "import socket, sys; client = socket.socket(); open(sys.argv[1]).read()"
# Occupies the only clone host until standard input is closed.
OCCUPYING_SCRIPT = """
import sys, time, flockfork
cluster = flockfork.fork(1, timeout=60)
if cluster.is_clone:
    time.sleep(600)
print("running", flush=True)
sys.stdin.read()
"""


def read_map_error(pool, *arguments):
    job = pool.start_command("map", "--input=-", f"--output={os.devnull}", *arguments)
    message = job.communicate("@read\nACGT\n+\nIIII\n", timeout=120)[1]
    assert job.returncode != 0
    assert not re.search(rf"{C_NAMES}|\b(min_)?clone_count|max_attempts|clone_hosts", message)
    return message


def read_python_error(pool, call):
    script = f"import flockfork, os, socket; {call}"
    result = pool.run_command("run", "--", sys.executable, "-c", script, check=False)
    message = result.stderr.splitlines()[-1]
    assert not re.search(C_NAMES, message)
    return message


@pytest.mark.parametrize(
    "options, script, expected",
    [
        ("--clones=5", "", "--clones 5 needs 5 hosts besides the parent's, but the pool has 4"),
        ("--clones=2 --clone-hosts=host[0-1]", "", "but --clone-hosts host[0-1] has 1"),
        ("--clones=1 --clone-hosts=host1,host9", "", "the pool has no host host9"),
        ("--clones=1 --clone-hosts=host[1", "", "--clone-hosts host[1 is not a host list"),
        ("--clones=1 --cores=60000", CRASH_SCRIPT, "--cores and --memory-mib"),
        ("--clones=1 --cores=99999999", "", "--cores: Value 99999999 not in range"),
        ("--clones=1 --memory-mib=999999999", "", "--memory-mib: Value 999999999 not in range"),
        ("--clones=1 --max-attempts=1", CRASH_SCRIPT, "signal 6"),
        ("--clones=1", SOCKET_SCRIPT, "close it before the fork point"),
    ],
)
def test_map_errors_name_options(shared_pool, options, script, expected):
    arguments = [*options.split(), "--fork-timeout-ms=60000", "--", sys.executable, "-c", script]
    assert expected in read_map_error(shared_pool, *arguments, "{}")


@pytest.mark.parametrize(
    "call, expected",
    [
        ("flockfork.fork(0)", "] clone_count must be at least 1"),
        ("flockfork.fork(9)", "the fork needs 9 usable hosts"),
        ("flockfork.map(abs, range(9), 9, timeout=60)", "the fork needs 9 usable hosts"),
        ("flockfork.fork(1, max_attempts=101)", "] max_attempts=101 exceeds"),
        ("flockfork.fork(1, timeout=-1)", "timeout=-1 is outside"),
        ("flockfork.fork(2, clone_hosts='host[0-1]')", "host2 and 2 more: outside the clone hosts"),
        ("flockfork.map(abs, [1], clone_hosts='n[')", "the list of clone hosts is invalid"),
        ("flockfork.map(abs, [1], memory_mib=2**30)", "memory_mib=1073741824 is outside"),
        ("client = socket.socket(); flockfork.fork(1, timeout=60)", "close it before the fork"),
    ],
)
def test_python_errors_name_parameters(shared_pool, call, expected):
    assert expected in read_python_error(shared_pool, call)


def test_errors_of_a_full_pool_name_the_timeout(create_pool):
    pool = create_pool(2, settings={"max_clone_count": 1})
    occupant = pool.start_command("run", "--", sys.executable, "-c", OCCUPYING_SCRIPT)
    parent = pool.start_command("serve", "copy", "--", "cat", "{}")
    assert occupant.stdout.readline() and parent.stdout.readline()
    for program in (["--parent=copy"], ["--", "cat", "{}"]):
        message = read_map_error(pool, "--clones=1", "--queue-timeout-seconds=1", *program)
        assert "raise --queue-timeout-seconds" in message
    assert read_python_error(pool, "flockfork.fork(1, timeout=3)").endswith("raise timeout")
    message = read_python_error(pool, "flockfork.map(abs, [1], queue_timeout=1)")
    assert message.endswith("raise queue_timeout")
