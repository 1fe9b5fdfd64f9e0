"""Times the pool's handling of jobs: PYTHONPATH=tests python3 bench/jobs/time_job_service.py."""

import argparse
import json
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs.job_samples import Sample
from jobs.job_site import HOST_SETTINGS, JobSite, open_job_site
from local_pool import LocalPool, wait_until

HOST_COUNT = 6
RUN_COUNT = 3
READ_COUNT = 200_000
BACKLOG_JOB_COUNT = 10_000


def run_sorted_job(site: JobSite, name: str, fault: str = "", fault_seconds: float = 0) -> float:
    commands = dict.fromkeys(range(0, READ_COUNT, 100), "sleep 16000")
    sample = Sample(site.directory / f"{name}.bam", READ_COUNT, commands)
    start_time = time.monotonic()
    arguments = site.format_map_arguments(sample, "--detach", "--cores=1", clone_count=4)
    job_id = site.run_command(*arguments).stdout.strip()
    host = site.wait_until_running(sample)["controller_host"]
    if fault:
        time.sleep(max(start_time + fault_seconds - time.monotonic(), 0))
        site.pool.inject_fault(host, fault)
        fault_time = time.monotonic()
        while site.pool.read_json("inspect", job_id)["controller_host"] == host:
            time.sleep(0.05)
        print(f"{name}: replaced after {time.monotonic() - fault_time:.2f} s")
    site.run_command("wait", job_id)
    seconds = time.monotonic() - start_time
    assert sample.has_correct_output()
    tasks = json.loads(sample.report_path.read_text())["slices"]
    replayed_count = sum(task["commit_seconds"] < 0 for task in tasks)
    print(f"{name}: {seconds:.2f} s, {replayed_count} of {len(tasks)} tasks replayed")
    if fault:
        site.pool.inject_fault(host, "restart")
    return seconds


def measure_takeover(site: JobSite) -> None:
    for index in range(RUN_COUNT):
        seconds = run_sorted_job(site, f"faultless{index}")
        for fault in ("kill", "pause"):
            run_sorted_job(site, f"{fault}{index}", fault, 0.8 * seconds)


def measure_submitter_loss(site: JobSite) -> None:
    for fault in ("kill", "pause") * RUN_COUNT:
        sample, _ = site.create_gated_sample()
        site.start_map("host2", sample, "--clone-hosts=host3")
        job_id = site.wait_until_running(sample)["job_id"]
        time.sleep(1)
        site.pool.inject_fault("host2", fault)
        start_time = time.monotonic()
        wait_until(lambda: not site.pool.read_json("hosts")[3]["clone_count"])
        print(f"{fault}: the host is free after {time.monotonic() - start_time:.2f} s")
        site.run_command("kill", job_id)
        site.pool.inject_fault("host2", "restart")


def measure_backlog(site: JobSite) -> None:
    def print_usage() -> None:
        for kind in ("host", "store"):
            rows = site.pool.read_json("local", "status")
            pids = ",".join(str(row["pid"]) for row in rows if row["host"].startswith(kind))
            text = subprocess.check_output(["ps", "-o", "rss=,nlwp=", "-p", pids, "--ppid", pids])
            values = list(map(int, text.split()))
            size_mb, thread_count = sum(values[::2]) * 1.024e-3, sum(values[1::2])
            print(f"{kind}: {len(values) // 2} processes, {thread_count} threads, {size_mb:.0f} MB")

    options = ("--cores=1", "--clone-hosts=host3")
    sample, _ = site.create_gated_sample()
    site.submit_job(sample, *options)
    site.wait_until_running(sample)
    print_usage()
    start_time = time.monotonic()
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: site.submit_job(sample, *options), range(BACKLOG_JOB_COUNT)))
    print(f"submitted in {time.monotonic() - start_time:.1f} s")
    print_usage()
    start_time = time.monotonic()
    assert len(site.pool.read_json("jobs", "--state=queued")) == BACKLOG_JOB_COUNT
    print(f"listed in {time.monotonic() - start_time:.2f} s")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Takes the pool down, too.
    cases = {
        "takeover": measure_takeover,
        "submitter-loss": measure_submitter_loss,
        "backlog": measure_backlog,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    measure_case = cases[parser.parse_args().case]
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        pool = LocalPool(Path(directory))
        try:
            pool.start_pool(HOST_COUNT, settings=HOST_SETTINGS)
            with open_job_site(pool) as site:
                measure_case(site)
        finally:
            pool.stop_pool()


if __name__ == "__main__":
    main()
