#!/usr/bin/python3
"""Measures how many reads a running pool aligns for several users, and how long their jobs take.

Each submitting machine runs `prepare`, and then one of the modes with its own --seed. One machine
runs `serve` for each user, and each worker runs `monitor`. `summarize` combines the JSON lines of
all machines. The build's programs must be in PATH, and readable by all users.
"""

import argparse
import contextlib
import fileinput
import itertools
import json
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

from benchmark_pool import BenchmarkError, find_pool, round_floats
from host_monitor import monitor_intervals
from job_inputs import DEFAULT_MEGABASE_COUNT
from throughput_figures import summarize_records
from throughput_submitter import Submitter, print_record, serve_parent
from throughput_workload import Job, draw_arrival_seconds, draw_jobs, load_users, prepare_workload


def run_prepare(options: argparse.Namespace) -> None:
    prepare_workload(options.directory, options.megabases, options.lanes, options.lane_reads)


def run_serve(options: argparse.Namespace) -> None:
    users = load_users(options.directory)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with contextlib.ExitStack() as stack:
        for index in options.users or range(len(users)):
            stack.enter_context(serve_parent(find_pool(), users[index], options.threads))
        print("ready", flush=True)
        signal.pause()


def run_monitor(options: argparse.Namespace) -> None:
    for interval in monitor_intervals(options.interval_seconds):
        print_record("worker", interval)


def run_jobs(options: argparse.Namespace) -> None:
    users = load_users(options.directory)
    submitter = Submitter(find_pool(), options)
    if options.command == "alone":
        for lane_count in options.lane_counts:
            lanes = itertools.islice(itertools.cycle(users[0].lanes), lane_count)
            submitter.run_job(Job(users[0], list(lanes)))
        return
    jobs = draw_jobs(users, options.max_lanes, options.seed)
    if options.command == "backlog":
        submitter.run_backlog(jobs, options.concurrency, options.seconds)
    else:
        arrival_seconds = draw_arrival_seconds(options.jobs_per_hour, options.seed)
        submitter.run_open_loop(zip(arrival_seconds, jobs), options.seconds)


def run_summarize(options: argparse.Namespace) -> None:
    with fileinput.input(options.paths) as lines:
        records = list(map(json.loads, lines))
    figures = summarize_records(records, options.window_seconds)
    print(json.dumps(round_floats(figures)))
    if figures["failed_job_count"]:
        raise BenchmarkError(f"{figures['failed_job_count']} jobs failed")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    subparsers = parser.add_subparsers(dest="command", required=True)
    for name, function, description in (
        ("prepare", run_prepare, "generate the indexes, the lanes and their checksums"),
        ("serve", run_serve, "run resident parents until SIGTERM"),
        ("monitor", run_monitor, "print this worker's CPU time until SIGTERM"),
        ("backlog", run_jobs, "keep a fixed number of jobs submitted"),
        ("open-loop", run_jobs, "submit jobs with Poisson arrivals"),
        ("alone", run_jobs, "run jobs of the first user one after another"),
        ("summarize", run_summarize, "combine the JSON lines of one run"),
    ):
        subparsers.add_parser(name, help=description).set_defaults(function=function)

    def add_argument(commands: str, name: str, **keywords: Any) -> None:
        for command in commands.split():
            subparsers.choices[command].add_argument(name, **keywords)

    timed_modes = "backlog open-loop"
    modes = f"{timed_modes} alone"
    add_argument(f"prepare serve {modes}", "directory", type=Path, help="of the generated inputs")
    add_argument("prepare", "--megabases", type=int, default=DEFAULT_MEGABASE_COUNT)
    add_argument("prepare", "--lanes", type=int, default=2, help="distinct ones for each index")
    add_argument("prepare", "--lane-reads", type=int, default=2_000_000, help="of both mates")
    add_argument("serve", "--users", type=int, nargs="+", help="indexes from 0; default: all")
    add_argument(f"serve {modes}", "--threads", type=int, default=2, help="of minimap2")
    add_argument("monitor", "--interval-seconds", type=float, default=5)
    add_argument(modes, "--clones", type=int, default=64, help="the maximum for a job")
    add_argument(modes, "--reads-per-clone", type=int, default=500_000, help="below that maximum")
    add_argument(modes, "--map-option", action="append", default=[], help="for flockfork map")
    add_argument(modes, "--start-time", type=float, help="Unix time; default: now")
    add_argument(
        modes,
        "--concatenate-in",
        type=Path,
        metavar="DIRECTORY",
        help="for 0.3.0: join each job's lanes into two files there, and use no resident parent",
    )
    add_argument(timed_modes, "--seed", type=int, default=1)
    add_argument(timed_modes, "--seconds", type=float, default=1200, help="of submission")
    add_argument(timed_modes, "--max-lanes", type=int, default=100, help="of a job")
    add_argument("backlog", "--concurrency", type=int, default=2, help="jobs of this machine")
    add_argument("open-loop", "--jobs-per-hour", type=float, required=True, help="of this machine")
    add_argument("alone", "--lane-counts", type=int, nargs="+", default=[1, 4, 16, 100])
    add_argument("summarize", "paths", nargs="+", metavar="FILE")
    add_argument(
        "summarize",
        "--window-seconds",
        type=float,
        nargs=2,
        metavar=("START", "END"),
        help="of the rates and shares, from the run's start; default: the time of submission",
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    try:
        options.function(options)
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"benchmark: {error}")


if __name__ == "__main__":
    main()
