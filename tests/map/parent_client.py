"""The commands of a user of resident parents, for tests."""

import gzip
import json
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from local_pool import LocalPool, wait_until
from map_jobs import READ_COUNT, generate_reads

Process = subprocess.Popen[str]

MATES = generate_reads()
CLONE_COUNT = 2
# Prints its index for each read. The last task waits for as long as the file "gate" exists, and
# then reads memory that no other task has touched.
SCRIPT = f"""
import os, sys, time, zlib
with open("index") as file:
    index = file.read()
table = os.urandom(8 << 20)
checksum = zlib.crc32(table)
for name in open(sys.argv[1]).read().split()[::4]:
    if name == "@read{READ_COUNT - 1}/1":
        while os.path.exists("gate"):
            time.sleep(0.02)
        assert zlib.crc32(table) == checksum
    print(name, index)
"""
PROGRAM = [sys.executable, "-c", SCRIPT, "{}"]
EXPECTED_OUTPUT = "".join(f"@read{index}/1 one\n" for index in range(READ_COUNT))


class Client:
    """The commands of one user for one parent name."""

    def __init__(self, pool: LocalPool, directory: Path, **popen_options: Any) -> None:
        self.pool = pool
        self.directory = directory
        self.name = directory.name
        self.options: dict[str, Any] = {"cwd": directory, **popen_options}
        (directory / "index").write_text("one")
        (directory / "reads.fq.gz").write_bytes(gzip.compress("".join(MATES[0]).encode()))

    def start_parent(
        self, host: str = "host0", command: Sequence[str] = PROGRAM, options: Sequence[str] = ()
    ) -> Process:
        return self.pool.start_command(
            "serve", self.name, "--host", host, *options, "--", *command, **self.options
        )

    def start_ready_parent(self, **options: Any) -> Process:
        process = self.start_parent(**options)
        assert process.stdout and process.stdout.readline() == "ready\n", process.communicate()
        return process

    def start_job(
        self,
        *options: str,
        inputs: Sequence[str] = ("reads.fq.gz",),
        clone_count: int = CLONE_COUNT,
    ) -> Process:
        return self.pool.start_command(
            *("map", "--parent", self.name, "--clones", clone_count, "--output=-"),
            *("--fork-timeout-ms=60000", *(f"--input={path}" for path in inputs), *options),
            **self.options,
        )

    def start_gated_job(self, *options: str) -> tuple[Process, dict[str, str]]:
        """Returns the job and its row in `flockfork top`, once it has written some reads."""
        (self.directory / "gate").touch()
        job = self.start_job("--allow-split-dependence", *options)  # A sample would wait too.

        def find_row() -> dict[str, str] | None:
            assert job.poll() is None, job.communicate()
            lines = [line.split() for line in self.pool.run_command("top").stdout.splitlines()[2:]]
            rows = (dict(zip(lines[0], line)) for line in lines[1:])
            return next((row for row in rows if row["READS"] not in ("-", "0")), None)

        return job, wait_until(find_row)

    def open_gate(self) -> None:
        (self.directory / "gate").unlink()

    def list_parents(self) -> list[dict[str, Any]]:
        rows = json.loads(self.pool.run_command("parents", "--json", **self.options).stdout)
        return [row for row in rows if row["name"] == self.name]


def read_output(job: Process) -> str:
    stdout, stderr = job.communicate(timeout=120)
    assert job.returncode == 0, stderr
    return stdout


def read_error(process: Process) -> str:
    stdout, stderr = process.communicate(timeout=120)
    assert (process.returncode, stdout) == (1, ""), stderr
    return stderr
