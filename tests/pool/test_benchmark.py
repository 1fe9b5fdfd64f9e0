"""The benchmark runs and its output keeps its fields. Nothing here asserts a speed."""

import json
import subprocess
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY

BENCHMARK_PATH = Path(__file__).parents[2] / "bench" / "fork_benchmark.py"
GENOME_PATH = "/usr/share/doc/ragout/examples/H.Pylori/references/G27.fasta.gz"


def run_benchmark(flags, environment=None):
    command = [BENCHMARK_PATH, "--build-directory", BUILD_DIRECTORY, "--clones=3", *flags.split()]
    return json.loads(subprocess.check_output(command, env=environment, timeout=300))


def test_default_workload_reports_every_headline_figure():
    result = run_benchmark("--index-mib 16 --baseline tcp-chain --baseline parallel-tcp")
    assert result["is_verified"]
    assert result["wire_time_seconds"] == pytest.approx(16 * 2**20 * 8 / 1e9, abs=1e-4)
    assert 0 < result["pause_ms"] < result["start_latency_ms"]
    assert 0 < result["fork_overhead_seconds"] < result["slowest_finish_seconds"]
    assert result["copies"] >= 0.99
    assert result["bytes_sent"] >= 16 << 20
    assert result["baselines"]["parallel-tcp"]["bytes_sent"] >= 3 * (16 << 20)


@pytest.mark.parametrize(
    "flags",
    [
        f"--workload align --reference {GENOME_PATH} --slice-reads 2000 --threads 2",
        "--index-mib 8 --forks 2 --rewrite-percent 10 --scratch-mib 4 --timeline",
        "--index-mib 8 --workload leader",
    ],
    ids=["align", "rewritten", "leader"],
)
def test_workload_on_an_existing_pool_measures_the_link(shared_pool, flags):
    result = run_benchmark(f"--existing-pool {flags}", shared_pool.environment)
    assert result["is_verified"]
    assert result["link_mbit"] > 0


def test_interface_latency_times_every_interface():
    command = [BENCHMARK_PATH.with_name("interface_latency.py"), "--clones=2", "--forks=1"]
    command += ["--size-mib=4", f"--build-directory={BUILD_DIRECTORY}"]
    rows = map(json.loads, subprocess.check_output(command, timeout=300).splitlines())
    medians_ms = {row["case"]: row["median_ms"] for row in rows}
    assert list(medians_ms) == ["c 4 MiB", "python 4 MiB", "map 4 MiB"]
    assert min(medians_ms.values()) > 0


def test_matrix_shards_combine_into_one_report(tmp_path):
    results_path = tmp_path / "results.jsonl"
    matrix = [BENCHMARK_PATH.with_name("run_matrix.py"), "--build-directory", BUILD_DIRECTORY]
    flags = "--cases random --clones 2 --index-mib 8 --transport multicast relay --repeats 1"
    for shard in ("1/2", "2/2"):
        command = [*matrix, *flags.split(), "--shard", shard, "--output", results_path]
        subprocess.run(command, check=True, timeout=300)
    report = subprocess.check_output([*matrix, "--report", results_path], text=True, timeout=60)
    header, _, overhead_row, *_ = (line.split(" | ") for line in report.splitlines())
    assert header[3:] == ["2 clones, multicast, MTU 9000", "2 clones, relay, MTU 9000 |"]
    assert all(float(cell.strip("*| ")) > 0 for cell in overhead_row[3:])


def test_startup_pages_cover_the_return_from_ff_fork():
    benchmark_path = BUILD_DIRECTORY / "bench" / "capture_benchmark"
    guest_path = BUILD_DIRECTORY / "tests" / "guests" / "many_pointers"
    result = json.loads(subprocess.check_output([benchmark_path, guest_path], timeout=300))
    assert result["wait_status"] == 0
    assert result["misses"] == {}
