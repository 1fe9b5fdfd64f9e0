"""bench/load_generator.py on a small pool."""

import json
import subprocess
import sys
from pathlib import Path

from local_pool import FLOCKFORK_PATH

GENERATOR_PATH = Path(__file__).parents[2] / "bench" / "load_generator.py"


def run_generator(pool, *arguments):
    command = [sys.executable, GENERATOR_PATH, "--binary-directory", FLOCKFORK_PATH.parent]
    command += ["--image-mib=1", "--duration-seconds=0", *arguments]
    result = subprocess.run(command, env=pool.environment, stdout=subprocess.PIPE, timeout=300)
    return result.returncode, json.loads(result.stdout)


def test_skewed_load_is_verified_and_its_records_can_be_summarized(shared_pool, tmp_path):
    records_path = tmp_path / "records"
    options = ["--forks=4", "--forks-per-hour=36000", "--clones=1", "--skewed", "--seed=1"]
    exit_status, summary = run_generator(shared_pool, *options, "--records", records_path)

    assert (exit_status, summary["fork_count"], summary["failed_fork_count"]) == (0, 4, 0)
    assert 0 < summary["parent_return_ms"]["max"] <= summary["start_latency_ms"]["max"]
    assert run_generator(shared_pool, "--summarize", records_path) == (0, summary)


def test_failed_fork_is_counted_with_its_cause(shared_pool):
    exit_status, summary = run_generator(shared_pool, "--forks=1", "--clones=200")

    assert (exit_status, summary["failed_fork_count"]) == (1, 1)
    assert "min_clone_count=200" in next(iter(summary["most_common_errors"]))
