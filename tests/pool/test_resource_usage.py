"""CPU seconds and peak memory in `inspect` and in the report of `map`."""

import json
import sys

MEBIBYTE = 1 << 20

# Loading takes CPU time and memory too, which belong to the parent.
FILTER_PROGRAM = """
import sys, time
def use_cpu_time(seconds):
    end_time = time.process_time() + seconds
    while time.process_time() < end_time: pass
index = b"i" * (300 << 20)
use_cpu_time(1)
text = open(sys.argv[1]).read()
buffer = b"b" * (40 << 20)
use_cpu_time(0.5)
sys.stdout.write(text)
"""


def test_inspect_counts_descendants_and_task_processes_but_not_the_image(shared_pool):
    parent = shared_pool.run_guest("consume_resources", "three-processes", 700, 0, 300)
    fork_id = parent.stdout.strip()
    [clone] = shared_pool.read_json("inspect", fork_id)["members"]
    assert 2.0 <= clone["cpu_seconds"] < 2.8
    assert 64 * MEBIBYTE <= clone["peak_memory_bytes"] < 160 * MEBIBYTE
    header, row = shared_pool.run_command("inspect", fork_id).stdout.splitlines()[-2:]
    cells = dict(zip(header.split(), row.split()))
    assert float(cells["CPU_SECONDS"]) == clone["cpu_seconds"]
    assert int(cells["PEAK_MEMORY_BYTES"]) == clone["peak_memory_bytes"]


def test_map_reports_the_usage_of_its_tasks(shared_pool, tmp_path):
    (tmp_path / "reads.fq").write_text("@read\nACGT\n+\nIIII\n")
    options = ["--clones", 1, "--input", "reads.fq", "--output", "out.fq", "--report", "job.json"]
    command = [sys.executable, "-c", FILTER_PROGRAM, "{}"]
    job = shared_pool.run_command("map", *options, "--", *command, cwd=tmp_path)
    report = json.loads((tmp_path / "job.json").read_text())
    [task] = report["slices"]
    assert report["cpu_seconds"] == task["cpu_seconds"] >= 0.5
    assert 40 * MEBIBYTE <= report["peak_clone_memory_bytes"] < 300 * MEBIBYTE
    assert f"CPU: {report['cpu_seconds']:.1f} s, peak clone memory: " in job.stderr
