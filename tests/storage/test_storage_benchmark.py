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


def test_genome_cases_check_a_marked_cram(create_pool, tmp_path):
    pool = create_pool(3)
    network = StorageNetwork(pool)
    addresses = {host: address for address, host in network.hosts_by_address.items()}
    with run_s3_server(network) as server:
        environment = pool.environment | format_s3_variables(server.endpoint_url)
        environment["PATH"] = f"{BUILD_DIRECTORY}/bin:{environment['PATH']}"
        options = ["--megabases=1", "--reads=8000", "--clones=2", "--threads=1", "--parent=genome"]
        options += [f"--storage={server.create_bucket()}"]
        options += [f"--peer-hosts={addresses['host0']},{addresses['host1']}"]

        def format_command(host, *cases):
            return ["local", "exec", host, "--", BENCHMARK_PATH, tmp_path / host, *options, *cases]

        for host in ("host0", "host1"):
            command = format_command(host, "genome-host")
            process = pool.start_command(*command, env=environment)
            assert process.stdout.readline() == "ready\n", process.stderr.read()
        aligner = ["minimap2", "-v1", "-t1", "-ax", "sr", tmp_path / "host0" / "genome-1.mmi"]
        pool.run_command("serve", "genome", "--detach", "--", *aligner, "{1}", "{2}")
        names = ("input", "floor", "digest", "peer", "job", "check", "storage-floor")
        command = format_command("host0", *(f"genome-{name}" for name in names))
        output = pool.run_command(*command, env=environment, timeout_seconds=300).stdout
    figures = dict(zip(names, map(json.loads, output.splitlines()), strict=True))
    assert figures["peer"]["record_count"] == figures["check"]["record_count"] >= 8000
    assert figures["check"]["duplicate_count"] > 0 and figures["job"]["floor_ratio"] > 0


def test_reference_job_reports_its_phases_and_checks_the_records(create_pool, tmp_path):
    pool = create_pool(3)
    environment = pool.environment | {"PATH": f"{BUILD_DIRECTORY}/bin:{pool.environment['PATH']}"}
    options = ["--megabases=1", "--reads=8000", "--clones=2", "--threads=1", "--runs=1"]
    options += [f"--storage={tmp_path}", "--run-name=test", "--hosts=host1,host2"]

    def start_benchmark(host, *host_options):
        command = [BENCHMARK_PATH.with_name("reference_job.py"), tmp_path / host, *options]
        arguments = ["local", "exec", host, "--", *command, *host_options]
        return pool.start_command(*arguments, env=environment)

    clone_hosts = [start_benchmark(host, f"--host={host}") for host in ("host1", "host2")]
    submitter = start_benchmark("host0")
    output, errors = submitter.communicate(timeout=300)
    assert submitter.returncode == 0, errors
    assert [process.wait(timeout=60) for process in clone_hosts] == [0, 0]
    cold, warm, storage, check = map(json.loads, output.splitlines())
    for job in (cold, warm):
        assert job["floor_ratio"] > 0 and job["report"]["read_count"] <= check["record_count"]
        assert list(job["phases"]) == ["first_output", "alignment", "merge_and_upload"]
    assert storage["output_bytes"] > 0 and check["record_count"] > 7900
