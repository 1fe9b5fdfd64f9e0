"""A write that finds the disk full fails its attempt, although no sample shows a full disk."""

import sys

from file_views import run_view_pool

MAP = ["map", "--clones=1", "--input=reads.fa", "--output=-", "--max-attempts=1"]
PREAMBLE = """
import os, sys
open(sys.argv[1]).read()
"""
# The disk is full only during three system calls.
BRIEF_FILL = """
output_fd, filler_fd = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("out", "filler"))
space = os.fstatvfs(filler_fd)
free_bytes = space.f_bavail * space.f_frsize
os.posix_fallocate(filler_fd, 0, free_bytes - (3 << 20))
os.posix_fallocate(filler_fd, free_bytes - (3 << 20), (3 << 20) - (256 << 10))
WRITE
os.ftruncate(filler_fd, free_bytes - (3 << 20))
os.ftruncate(filler_fd, 0)
"""
WRITES = [
    "os.write(output_fd, bytes(1 << 20))",
    "os.pwrite(output_fd, bytes(1 << 20), 0)",
    "os.writev(output_fd, [b'x', bytes(1 << 20), b'x'])",
]
CLONE_PROGRAM = """
import contextlib, flockfork, os, sys
with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
    if cluster.is_clone:
        with contextlib.suppress(OSError):
            exec(sys.argv[1])
        cluster.commit_result(b"committed")
print(cluster.read_result(1).decode())
"""


def test_task_fails_after_a_short_write_during_a_brief_fill(run_pool):
    with run_view_pool(run_pool, 2, disk_mib=32, settings={"min_free_disk_mib": 1}) as view:
        view.run_script("printf '>read\\nA\\n' >reads.fa")
        for index, write in enumerate(WRITES * 2):
            program = [sys.executable, "-c", PREAMBLE + BRIEF_FILL.replace("WRITE", write), "{}"]
            options = ["--allow-split-dependence", f"--collect-directory=parts{index}"]
            result = view.run_flockfork(*MAP, *options, "--", *program, check=False)
            assert result.returncode == 1 and "data_directory has been full" in result.stderr


def test_clone_fails_only_after_a_refused_write_to_a_private_file(run_pool):
    ignored_error = "with contextlib.suppress(OSError): "
    own_write = ignored_error + "[os.write(output_fd, bytes(1 << 20)) for _ in range(2)]"
    probe = "os.posix_fallocate(os.open('out', os.O_WRONLY | os.O_CREAT), 0, 1 << 40)"
    with run_view_pool(run_pool, 2, disk_mib=32, settings={"min_free_disk_mib": 1}) as view:
        for statement, error in [
            (probe, None),
            ("os.write(os.open('/dev/full', os.O_WRONLY), b'x')", None),
            *[(BRIEF_FILL.replace("WRITE", own_write), "data_directory has been full")] * 4,
        ]:
            command = [sys.executable, "-B", "-c", CLONE_PROGRAM, statement]
            result = view.run_flockfork("run", "--", *command, check=False)
            assert result.stdout == ("" if error else "committed\n"), result.stderr
            assert error is None or error in result.stderr
