"""A resident parent tells its own writes to a file that it has loaded from those of others."""

import subprocess
import sys

import pytest
from local_pool import wait_until
from parent_client import EXPECTED_OUTPUT, Client, read_error, read_output

PREAMBLE = """
import ctypes, mmap, os, subprocess, sys, time
libc = ctypes.CDLL(None)
libc.fopen.restype = libc.fdopen.restype = type("Stream", (ctypes.c_void_p,), dict())
def wait_for_test():
    os.mkdir("loading")
    while os.path.exists("loading"):
        time.sleep(0.02)
"""
PRINT = """
for name in open(sys.argv[1]).read().split()[::4]:
    print(name, "one")
"""
OPEN_FILE = "file = open('table', 'r+b'); file.read()"
OPEN_STREAM = "stream = libc.fopen(b'table', b'r+'); libc.fgetc(stream)"
READS = {
    "closed": f"{OPEN_FILE}; file.close(); wait_for_test()",
    "open": f"{OPEN_FILE}; wait_for_test(); os.system('true'); file.close()",
    "mapped": f"{OPEN_FILE}; mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close();"
    "file.close(); wait_for_test()",
    "closed-stream": f"{OPEN_STREAM}; libc.fclose(stream); wait_for_test()",
    "open-stream": f"{OPEN_STREAM}; wait_for_test(); libc.fclose(stream)",
}
# Each statement has a file of its own, as the descriptor `fd`, or as `path` and `stream`.
DESCRIPTOR_WRITES = [
    "os.write(fd, b'x')",
    "os.pwrite(fd, b'x', 0)",
    "os.writev(fd, [b'x'])",
    "os.pwritev(fd, [b'x'], 0)",
    "os.ftruncate(fd, 1)",
    "os.posix_fallocate(fd, 0, 9999)",
    "os.fchmod(fd, 0o600)",
    "os.utime(fd)",
    "os.sendfile(fd, os.open('table', os.O_RDONLY), 0, 1)",
    "os.copy_file_range(os.open('table', os.O_RDONLY), fd, 1)",
    "copy = os.dup(fd); os.write(copy, b'x'); os.close(copy)",
    "mapping = mmap.mmap(fd, 0); mapping[0] = 0; mapping.close()",
    "copy = os.dup(2); os.close(2); os.open(f'descriptor{index}', os.O_RDWR)\n"
    "libc.dprintf(2, b'x'); os.dup2(copy, 2); os.close(copy)",
    "copy = libc.fdopen(os.dup(fd), b'w'); libc.fputs(b'x', copy); libc.fclose(copy)",
    "subprocess.run(['echo', 'x'], stdout=fd)",
    "subprocess.run(['bash', '-c', f'echo x >&{fd}'], pass_fds=[fd])",
    "subprocess.run(['busybox', 'sh', '-c', f'echo x >&{fd}'], pass_fds=[fd])",
    "os.waitpid(os.fork() or os._exit(os.write(fd, b'x')), 0)",
]
STREAM_WRITES = [
    "libc.fputs(b'x', stream)",
    "libc.fputs(b'x\\n', stream); libc.rewind(stream); libc.fgetc(stream)",
    "libc.fwrite(bytes(1 << 20), 1, 1 << 20, stream)",
    "libc.fwrite(bytes(1 << 20), 1, 1 << 20, stream); libc.rewind(stream); libc.fgetc(stream)",
    "os.write(libc.fileno(stream), b'x')",
    "libc.fclose(libc.fopen(path.encode(), b'r+')); libc.fputs(b'x', stream)",
]
WRITE_ALL = f"""
for index, statement in enumerate({DESCRIPTOR_WRITES!r}):
    fd = os.open(f"descriptor{{index}}", os.O_RDWR)
    exec(statement)
    os.close(fd)
for index, statement in enumerate({STREAM_WRITES!r}):
    path = f"stream{{index}}"
    stream = libc.fopen(path.encode(), b"r+")
    exec(statement)
    libc.fclose(stream)
stream = libc.fopen(b"log", b"a")
libc.fputs(b"x", stream)
libc.fclose(stream)
os.system("echo x 1<>redirected")
"""


@pytest.fixture
def client(shared_pool, tmp_path):
    (tmp_path / "table").write_text("old\n")
    return Client(shared_pool, tmp_path)


def format_command(script):
    return [sys.executable, "-c", PREAMBLE + script + PRINT, "{}"]


@pytest.mark.parametrize("script", READS.values(), ids=READS)
def test_change_during_the_load_counts_for_a_file_that_is_only_read(client, script):
    parent = client.start_parent(command=format_command(script))
    wait_until((client.directory / "loading").exists)
    (client.directory / "table").write_text("newer\n")
    (client.directory / "loading").rmdir()
    assert parent.stdout.readline() == "ready\n"
    assert "/table has changed" in read_error(client.start_job())


def test_own_writes_do_not_count(client):
    names = [f"descriptor{index}" for index in range(len(DESCRIPTOR_WRITES))]
    names += [f"stream{index}" for index in range(len(STREAM_WRITES))] + ["log", "redirected"]
    for name in names:
        (client.directory / name).write_text("old\n")
    client.start_ready_parent(command=format_command(WRITE_ALL))
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    (client.directory / "stream0").write_text("newer\n")
    assert "/stream0 has changed" in read_error(client.start_job())


def test_copy_by_an_overlay_does_not_count(client):
    for name in ("lower", "upper", "work", "merged"):
        (client.directory / name).mkdir()
    for name in ("descriptor", "stream"):
        (client.directory / "lower" / name).write_text("old\n")
    subprocess.run(["sqlite3", client.directory / "lower/genes", "CREATE TABLE a(b)"], check=True)
    mount = "mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged"
    script = "time.sleep(0.05); open('merged/descriptor', 'r+').close()\n"
    script += "import sqlite3; sqlite3.connect('merged/genes').close()\n"
    script += "libc.fclose(libc.fopen(b'merged/stream', b'r+'))"
    prefix = ["unshare", "--mount", "sh", "-ec", f'{mount}; exec "$@"', "sh"]
    client.start_ready_parent(command=[*prefix, *format_command(script)])
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
