"""The benchmark's storage cases run and check their outputs. Nothing here asserts a speed."""

import json
import subprocess
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY
from storage.s3_server import format_s3_variables, run_s3_server
from storage.storage_network import StorageNetwork

BENCHMARK_PATH = Path(__file__).parents[2] / "bench" / "job_benchmark.py"


@pytest.mark.parametrize("uses_s3", [False, True])
def test_storage_cases_report_their_figures(shared_pool, tmp_path, uses_s3):
    with run_s3_server(StorageNetwork(shared_pool)) as server:
        environment = shared_pool.environment | format_s3_variables(server.endpoint_url)
        environment["PATH"] = f"{BUILD_DIRECTORY}/bin:{environment['PATH']}"
        command = [BENCHMARK_PATH, tmp_path / "inputs", "--megabases=1", "--reads=4000"]
        command += ["--clones=2", f"--storage={server.create_bucket() if uses_s3 else tmp_path}"]
        command += ["standalone", "storage-sorted", "storage-bam", "storage-floor"]
        output = subprocess.check_output(command, env=environment, timeout=300)
    _, *jobs, floors = map(json.loads, output.splitlines())
    assert [job["file_bytes"] > 0 and "submitter_cpu_seconds" in job for job in jobs] == [True] * 2
    assert floors["floor_seconds"]["storage"] > 0
