"""A job whose input and output are in files or behind a fault proxy."""

import contextlib
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from storage.fault_proxy import FaultProxy, run_fault_proxy
from storage.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, S3Server, format_s3_variables

from promises.client import PREVIOUS_MAP_OUTPUT
from promises.map_scenarios import MapScenario

SECRETS = (ACCESS_KEY_ID, SECRET_ACCESS_KEY, "X-Amz-Signature")


def create_copy_scenario(record_count: int = 2000, clone_count: int = 3) -> MapScenario:
    """Returns a job whose output equals its input, which has 1 KB for each record."""
    # An output that compresses well would return inside its task's result.
    generator, letters = random.Random(1), b"ACDEFGHIKLMNPQRT" * 16
    sequences = (generator.randbytes(1000).translate(letters) for _ in range(record_count))
    text = b"".join(b">read%d\n%s\n" % record for record in enumerate(sequences))
    return MapScenario([[text]], [f"--clones={clone_count}"], ["sed", "-n", "p", "{}"], False, text)


class StorageJob:
    """`input_storage` is "file", "s3" or "http", and `output_storage` is "file" or "s3"."""

    def __init__(
        self,
        server: S3Server,
        proxy: FaultProxy,
        directory: Path,
        scenario: MapScenario,
        input_storage: str = "s3",
        output_storage: str = "s3",
    ) -> None:
        self.server = server
        self.proxy = proxy
        self.directory = directory
        self.scenario = scenario
        self.pool = server.network.pool
        self.variables = format_s3_variables(proxy.endpoint_url)
        self.bucket_url = server.create_bucket()
        prefixes = {"file": str(directory), "s3": self.bucket_url, "http": self.bucket_url}
        self.output_name = f"{prefixes[output_storage]}/{directory.name}" + scenario.get_suffix()
        self.write_content(self.output_name, PREVIOUS_MAP_OUTPUT)
        self.input_names = []
        for index, (content,) in enumerate(scenario.inputs):
            self.input_names.append(f"{prefixes[input_storage]}/réads {index}+%20?.fa")
            self.write_content(self.input_names[-1], content)
        self.input_values = [
            server.presign_url(name, proxy.endpoint_url) if input_storage == "http" else name
            for name in self.input_names
        ]

    def write_content(self, name: str, content: bytes) -> None:
        if name.startswith("s3:"):
            self.server.write_object(name, content)
        else:
            Path(name).write_bytes(content)

    def read_content(self, name: str) -> bytes:
        return self.server.read_object(name) if name.startswith("s3:") else Path(name).read_bytes()

    def read_output(self) -> bytes:
        """Returns the records of a BAM file as SAM."""
        output = self.read_content(self.output_name)
        if not self.scenario.is_bam or output == PREVIOUS_MAP_OUTPUT:
            return output
        view = subprocess.run(["samtools", "view", "-"], input=output, capture_output=True)
        return view.stdout + view.stderr

    def count_partial_outputs(self) -> int:
        if self.output_name.startswith("s3:"):
            return self.server.count_uploads(self.output_name)
        return len(list(self.directory.glob(".flockfork-map-*")))

    def format_arguments(self, *options: str) -> list[str]:
        """Returns the arguments after `flockfork map`."""
        names = [f"--output={self.output_name}", *(f"--input={name}" for name in self.input_values)]
        return [*self.scenario.options, *names, *options, "--", *self.scenario.command]

    def start_map(self, *options: str) -> subprocess.Popen[Any]:
        arguments = self.format_arguments("--fork-timeout-ms=60000", *options)
        environment = self.pool.environment | self.variables
        return self.pool.start_command("map", *arguments, env=environment)

    def assert_success(self, process: subprocess.Popen[Any]) -> None:
        error = process.communicate(timeout=300)[1]
        assert process.returncode == 0, error
        has_expected_output = self.read_output() == self.scenario.expected_output
        assert has_expected_output and self.count_partial_outputs() == 0

    def assert_failure(self, process: subprocess.Popen[Any], cause: str) -> None:
        error = process.communicate(timeout=300)[1]
        assert process.returncode == 1 and cause in error, error
        assert not any(secret in error for secret in SECRETS), error
        assert self.read_output() == PREVIOUS_MAP_OUTPUT and self.count_partial_outputs() == 0


@contextlib.contextmanager
def create_storage_job(server: S3Server, *arguments: Any, **options: Any) -> Iterator[StorageJob]:
    """Takes the other arguments of StorageJob, and the options of run_fault_proxy."""
    with run_fault_proxy(server.network, **options) as proxy:
        yield StorageJob(server, proxy, *arguments)
