"""Shows where the time of a sorted minimap2 job goes, on a new local pool with cold hosts.

    PATH=build/bin:$PATH PYTHONPATH=bench python3 bench/jobs/profile_main_job.py DIRECTORY

Prints one JSON line. The machine must be otherwise idle, since its CPU states count as the job's.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from benchmark_pool import BenchmarkError, BenchmarkPool, create_local_pool
from job_inputs import DEFAULT_MEGABASE_COUNT, format_minimap2_command
from job_inputs import generate_index, generate_reads

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SAMPLE_INTERVAL_SECONDS = 0.1
TASK_BAR_PATTERN = re.compile(
    r"x=.([\d.]+).[^>]*width=.([\d.]+).[^>]*><title>[^<]* on (\w+): [^<]*counted, ([\d.]+) s"
)

CpuSamples = list[tuple[float, list[int]]]  # The seconds since the job's start, and the ticks.


def read_cpu_ticks() -> list[int]:
    return list(map(int, Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)]))


def compute_percentiles(values: Iterable[float], *percents: int) -> list[float]:
    ordered = sorted(values)
    return [round(ordered[-(-len(ordered) * percent // 100) - 1], 2) for percent in percents]


def compute_cpu_shares(samples: CpuSamples, start: float, end: float) -> dict[str, int]:
    """Returns the percentage of each state that has one, between two times of the job."""
    first, last = (min(samples, key=lambda row: abs(row[0] - limit))[1] for limit in (start, end))
    ticks = [after - before for before, after in zip(first, last)]
    total = sum(ticks) or 1
    shares = {name: round(100 * count / total) for name, count in zip(CPU_STATES, ticks)}
    return {name: share for name, share in shares.items() if share > 0}


def compute_last_task_times(html: str, last_time: float) -> dict[str, float]:
    """Returns when each host's last task of any kind ended, from the bars of `flockfork report`."""
    bars = [
        (host, float(left) + float(width), float(width), float(seconds))
        for left, width, host, seconds in TASK_BAR_PATTERN.findall(html)
    ]
    _, _, width, seconds = max(bars, key=lambda bar: bar[2])
    right_edges = {host: right for host, right, _, _ in sorted(bars, key=lambda bar: bar[1])}
    last_edge = max(right_edges.values())
    return {
        host: last_time - (last_edge - right) * seconds / width
        for host, right in right_edges.items()
    }


def run_job(pool: BenchmarkPool, arguments: list[object]) -> CpuSamples:
    start_time, samples = time.monotonic(), [(0.0, read_cpu_ticks())]
    with pool.start_command("map", *arguments) as process:
        while process.poll() is None:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            samples.append((time.monotonic() - start_time, read_cpu_ticks()))
    if process.returncode != 0:
        raise BenchmarkError(f"flockfork map exited with status {process.returncode}")
    return samples


def summarize_job(report: dict[str, Any], html: str, samples: CpuSamples) -> dict[str, Any]:
    """A phase has the times at which half, 90% and all of the hosts had finished it."""
    tasks_by_host = defaultdict(list)
    for task in report["slices"]:
        tasks_by_host[task["host"]].append(task)
    commit_times = [[task["commit_seconds"] for task in tasks] for tasks in tasks_by_host.values()]
    elapsed = report["elapsed_seconds"]
    phases = {
        "first_output": compute_percentiles(map(min, commit_times), 50, 90, 100),
        "alignment": compute_percentiles(map(max, commit_times), 50, 90, 100),
        "merge": compute_percentiles(
            compute_last_task_times(html, elapsed["merge_end"]).values(), 50, 90, 100
        ),
    }
    limits = [0.0, *(times[1] for times in phases.values())]
    last_task = max(report["slices"], key=lambda task: float(task["commit_seconds"]))
    seconds = [task["execution_seconds"] for task in report["slices"]]
    return {
        "job_seconds": elapsed["end"],
        "limit_seconds": round(report["cpu_seconds"] / len(os.sched_getaffinity(0)), 2),
        "elapsed": {name: round(value, 1) for name, value in elapsed.items()},
        "phases": phases,
        "cpu_percent": [compute_cpu_shares(samples, *pair) for pair in zip(limits, limits[1:])],
        "tail_cpu_percent": compute_cpu_shares(samples, limits[-1], elapsed["end"]),
        "task_counts": [report["task_count"], report["repeated_task_count"]],
        "task_seconds_50_99_100": compute_percentiles(seconds, 50, 99, 100),
        "median_task_records": statistics.median(task["record_count"] for task in report["slices"]),
        "last_task": {
            name: last_task[name] for name in ("record_count", "run_count", "execution_seconds")
        },
        "host_tasks_1_50_100": compute_percentiles(map(len, commit_times), 1, 50, 100),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the generated inputs and the output")
    parser.add_argument("--megabases", type=int, default=DEFAULT_MEGABASE_COUNT)
    parser.add_argument("--reads", type=int, default=50_000_000)
    parser.add_argument("--clones", type=int, default=16)
    parser.add_argument("--cores", type=int, default=2, help="of each host")
    parser.add_argument("--generate-only", action="store_true")
    options = parser.parse_args()
    index_path = generate_index(options.directory.resolve(), options.megabases)
    read_paths = generate_reads(index_path, "ordinary", options.reads, seed=1)
    if options.generate_only:
        return
    output_path, report_path = index_path.with_name("job.bam"), index_path.with_name("job.json")
    output_path.unlink(missing_ok=True)
    flags = [f"--hosts={options.clones + 1}", f"--set=core_count={options.cores}"]
    with create_local_pool(Path(shutil.which("flockfork") or "").absolute().parent, flags) as pool:
        command = format_minimap2_command(index_path, options.cores)
        with pool.start_command("serve", "genome", "--", *command, "{1}", "{2}") as parent:
            try:
                assert parent.stdout is not None and parent.stdout.readline() == "ready\n"
                samples = run_job(pool, [
                    "--parent=genome", f"--clones={options.clones}", "--sort",
                    *(f"--input={path}" for path in read_paths),
                    f"--output={output_path}", f"--report={report_path}",
                ])
            finally:
                parent.terminate()
        report = json.loads(report_path.read_text())
        figures = summarize_job(report, pool.run_command("report", report["fork_id"]), samples)
    counts = subprocess.check_output(["samtools", "idxstats", output_path], text=True)
    record_count = sum(sum(map(int, line.split()[2:])) for line in counts.splitlines())
    # wgsim rounds the number of reads for each contig.
    script = 'set -o pipefail; igzip -dc "$0" | wc -l'
    read_count = int(subprocess.check_output(["bash", "-c", script, read_paths[0]])) // 4 * 2
    if report["read_count"] != read_count or record_count < read_count:
        raise BenchmarkError(f"the output has {record_count} records for {read_count} reads")
    checksum = subprocess.check_output(["cksum", output_path], text=True).split()[:2]
    figures |= {"read_count": read_count, "checksum": checksum}
    print(json.dumps(figures, separators=(",", ":")))


if __name__ == "__main__":
    main()
