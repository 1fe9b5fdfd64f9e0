"""A clone of `flockfork map` becomes flockfork-worker, with no more access than the program."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest
from containers import SECCOMP_RET_ERRNO, write_seccomp_filter
from local_pool import BUILD_DIRECTORY
from map_jobs import MapJob, generate_reads

READS = generate_reads()[:1]
SYSCALL_EXECVE = 59

# Drops all capabilities as root, and leaves a timer, a busy thread and an inheritable descriptor.
SCRIPT = """import ctypes, os, signal, sys, threading, time
os.set_inheritable(os.memfd_create("program-file"), True)
assert ctypes.CDLL(None).capset((0x20080522).to_bytes(8, "little"), bytes(24)) == 0
signal.signal(signal.SIGALRM, lambda *arguments: None)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
threading.Thread(target=lambda: any(iter(lambda: time.sleep(0.001), 1)), daemon=True).start()
print(open(sys.argv[1]).read(), end="")
signal.setitimer(signal.ITIMER_REAL, 0)"""


def list_worker_directories(pool):
    """Returns the directories in /proc."""
    pattern = f"/flockfork-worker .* {pool.directory}/"
    pids = subprocess.check_output(["pgrep", "--full", pattern], text=True).split()
    return [Path("/proc", pid) for pid in pids]


def check_worker_mount(path):
    for name in ("flockfork-worker", "flockfork-encode"):
        assert (path / name).samefile(BUILD_DIRECTORY / "bin" / name)
    assert (path / "..").samefile(path)
    for entry_path in (path, *path.iterdir()):
        assert entry_path == path or entry_path.is_file()
        assert os.statvfs(entry_path).f_flag & os.ST_RDONLY


@pytest.mark.emulated
def test_worker_keeps_nothing_of_the_program_but_its_restrictions(shared_pool, tmp_path):
    job = MapJob(tmp_path, [sys.executable, "-c", SCRIPT, "{}"], READS)
    process = job.start_gated_map(shared_pool, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    try:
        directories = list_worker_directories(shared_pool)
        assert len(directories) == job.clone_count
        for directory in directories:
            assert "CapPrm:\t0000000000000000" in (directory / "status").read_text()
            mappings = (directory / "maps").read_text()
            assert "libflockfork" not in mappings and "memfd:" not in mappings
            assert not any("program-file" in os.path.realpath(fd) for fd in directory.glob("fd/*"))
            directory_fd = (directory / "cmdline").read_text().split("\0")[-3]
            check_worker_mount(directory / "fd" / directory_fd)
    finally:
        job.open_gate()
        _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert job.output_path.read_text() == "".join(READS[0])


def test_filter_that_denies_execve_is_refused_before_the_program(shared_pool, tmp_path):
    write_seccomp_filter(tmp_path / "filter", SYSCALL_EXECVE, SECCOMP_RET_ERRNO | errno.EPERM)
    script = """import ctypes, os, struct, sys
code = ctypes.create_string_buffer(open("filter", "rb").read())
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code))) == 0
os.execve(os.open("/usr/bin/touch", os.O_RDONLY), ["touch", "touched", sys.argv[1]], os.environ)"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], READS)
    assert "denies execve or prctl" in job.run_map(shared_pool, check=False).stderr
    assert not (tmp_path / "touched").exists()
