"""The command line of the promise checker: PYTHONPATH=tests python3 -m promises --help."""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from jobs.job_site import HOST_SETTINGS, open_job_site
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, LocalPool, get_guest_path

from promises import clocks, resources
from promises.client import Client, stage_installation, stage_workload
from promises.cohort import Cohort
from promises.fault_log import ANY_HOST, EXTERNAL_KIND
from promises.history import History
from promises.load import run_load
from promises.local_check import PROFILES, LocalOptions, start_local_check
from promises.requests import FULL_POOL_SETTINGS
from promises.rules import find_violations
from promises.scenarios import ScenarioLimits
from promises.summary import count_coverage, format_times

PRINTED_VIOLATIONS_PER_RULE = 3
PRINTED_CHARACTER_COUNT = 1500


def report_violations(history: History, directory: Path) -> int:
    """Writes all violations to violations.txt, prints the first ones, and returns their count."""
    violations = list(find_violations(history))
    (directory / "violations.txt").write_text("".join(f"{entry}\n" for entry in violations))
    counts: Counter[str] = Counter()
    for violation in violations:
        counts[violation.rule] += 1
        if counts[violation.rule] <= PRINTED_VIOLATIONS_PER_RULE:
            print(str(violation)[:PRINTED_CHARACTER_COUNT])
    print(f"{directory}: {len(violations)} violations {dict(counts) or ''}", flush=True)
    return len(violations)


def print_coverage(coverage: Counter[str]) -> None:
    print(", ".join(f"{name}: {count}" for name, count in sorted(coverage.items())))


def run_local(arguments: argparse.Namespace) -> int:
    """Start local pools and check them under random faults."""
    violation_count = 0
    pools = [
        (transport, has_backlog, list(profiles))
        for transport in arguments.transport
        for has_backlog, profiles in itertools.groupby(
            arguments.profile, lambda profile: str(profile).startswith("backlog")
        )
    ]
    for transport, has_backlog, profiles in pools:
        options = LocalOptions(
            transport=transport,
            host_count=arguments.hosts,
            job_count=arguments.jobs * (2 if has_backlog else 1),
            max_image_mib=arguments.image_mib,
            episode_seconds=arguments.seconds,
            mtu=arguments.mtu,
            has_backlog=has_backlog,
            slack_seconds=arguments.slack_seconds,
            accelerates_disk_audit=arguments.accelerate_disk_audit,
            settings=arguments.settings,
        )
        with start_local_check(options) as check:
            for profile in profiles:
                coverage: Counter[str] = Counter()
                for index in itertools.count():
                    seed = f"{arguments.seed}-{transport}-{profile}-{index}"
                    history = check.run_episode(seed, profile, arguments.history / seed)
                    violation_count += report_violations(history, arguments.history / seed)
                    if violation_count and not arguments.keep_going:
                        return violation_count
                    coverage += count_coverage(history)
                    fork_count = coverage["forks committed"] + coverage["map ok"]
                    if "faultless" in profile or fork_count >= arguments.forks:
                        break
                print_coverage(coverage)
    return violation_count


def run_cohort(arguments: argparse.Namespace) -> int:
    """Start a local pool, and check detached jobs under faults of one host at a time."""
    arguments.history.mkdir(parents=True)
    pool = LocalPool(arguments.history)
    try:
        pool.start_pool(arguments.hosts, settings=HOST_SETTINGS)
        with open_job_site(pool) as site:
            cohort = Cohort(site, arguments.seed, arguments.jobs, arguments.seconds)
            violations = cohort.find_violations(arguments.faults)
    finally:
        pool.stop_pool()
    print_coverage(cohort.coverage)
    print(*violations, f"{len(violations)} violations", sep="\n")
    return len(violations)


def create_client(arguments: argparse.Namespace, staging_directory: Path) -> Client:
    workload = shutil.which("promise_workload", path=FLOCKFORK_PATH.parent)
    workload_path = Path(workload or get_guest_path("promise_workload"))
    staged_path = stage_workload(workload_path, BUILD_DIRECTORY / "lib", staging_directory)
    environment = {**os.environ, "PYTHONPATH": f"{BUILD_DIRECTORY}/lib/python3/dist-packages"}
    flockfork = FLOCKFORK_PATH
    if arguments.command == "load":  # Other users then run the command.
        flockfork = stage_installation(BUILD_DIRECTORY, staging_directory)
    return Client(flockfork, staged_path, arguments.history, environment)


def run_jobs(arguments: argparse.Namespace, client: Client) -> None:
    """Run random jobs on a pool that is already up."""
    limits = ScenarioLimits(arguments.clones, arguments.image_mib)
    if arguments.backlog:
        hosts = tuple(row["host"] for row in client.read_listing("hosts") or [])
        limits = replace(limits, backlog_hosts=hosts)
        client.record_event("settings", **FULL_POOL_SETTINGS)
    seed = f"{arguments.seed}-{socket.gethostname()}"
    with run_load(client, seed, arguments.parent_hosts or [None], limits, arguments.jobs):
        time.sleep(arguments.seconds)


def run_single_job(arguments: argparse.Namespace, client: Client) -> None:
    """Run one job whose clones read slowly, then read the whole image and commit."""
    page_count = arguments.image_mib * 256
    # All clones read the same few pages, so they depend on the page source throughout.
    slow_scan = {"pattern": "uniform", "read_count": round(arguments.slow_seconds * 20)}
    attempts = [
        {
            "first_scan": slow_scan | {"interval_us": 50_000},
            "second_scan": {"pattern": "shuffled", "read_count": page_count, "seed": seed},
            "result_size": 1 << 20,
        }
        for seed in random.sample(range(page_count), min(arguments.clones, 64))
    ]
    plan = {"clone_count": arguments.clones, "attempts": [[attempt] for attempt in attempts]}
    image = {"page_count": page_count, "family": time.time_ns()}
    scenario = {"image": image, "forks": [plan]}
    for index in range(arguments.forks):
        client.run_job(f"{socket.gethostname()}-{image['family']}-{index}", scenario)


def run_audit(_: argparse.Namespace, client: Client) -> None:
    """After all faults have ended, record the final state of every fork. Run it on one host."""
    client.audit_forks()


def run_leak_check(_: argparse.Namespace, client: Client) -> None:
    """After the audit, record what forks left on this machine. Run it on every host."""
    pgrep = ["pgrep", "--oldest", "--exact", "flockforkd"]
    pid = int(subprocess.run(pgrep, capture_output=True, check=True).stdout)
    resources.record_leaks(client, {socket.gethostname(): pid}, resources.IDLE_RESOURCES)


def run_clock_server(arguments: argparse.Namespace) -> int:
    """Answer the probes of the `clock` command with this host's time."""
    clocks.serve_time(arguments.port, arguments.seconds)
    return 0


def run_clock_probe(arguments: argparse.Namespace, client: Client) -> None:
    """Record this host's clock offset. Run it on every host, before and after the load."""
    client.record_event("clock_offset", **clocks.measure_offset(arguments.server, arguments.port))


def run_check(arguments: argparse.Namespace) -> int:
    """Check the histories below one directory."""
    events, clock_error_seconds = clocks.read_synchronized_events(arguments.history)
    print(f"clock error: {clock_error_seconds:.4f} s")
    if arguments.external_faults:
        fault = {"host": ANY_HOST, "action": EXTERNAL_KIND, "start_time": 0}
        events.append({"kind": "fault", "time": time.time(), "end_time": time.time(), **fault})
    history = History(events, max(clock_error_seconds, arguments.clock_error))
    if not history.forks:
        sys.exit(f"{arguments.history} holds no fork")
    print_coverage(count_coverage(history))
    for fork in (fork for fork in history.forks if arguments.each_fork and fork.fork_id):
        states = Counter(attempt.state for attempt in fork.final_attempts.values())
        print(fork.fork_id, json.dumps(states), *format_times([fork]), sep="\n    ")
    print(*format_times(history.forks), sep="\n")
    return report_violations(history, arguments.history)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="promises", description="FLOCKFORK_BUILD_DIRECTORY names the build or bundle to test."
    )
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, handler: object) -> argparse.ArgumentParser:
        command = commands.add_parser(
            name, help=handler.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        command.add_argument("history", type=Path, help="directory of the history")
        command.set_defaults(handler=handler)
        return command

    local = add_command("local", run_local)
    local.add_argument("--forks", type=int, default=500, help="per transport and profile")
    local.add_argument("--transport", nargs="+", default=["multicast", "relay"], help="fan-outs")
    local.add_argument("--hosts", type=int, default=LocalOptions.host_count, help="pool size")
    local.add_argument("--mtu", type=int, default=LocalOptions.mtu, help="of every link")
    local.add_argument("--profile", nargs="+", choices=PROFILES, default=[*PROFILES], help="faults")
    local.add_argument("--settings", type=json.loads, default={}, help="of the daemons, as JSON")
    local.add_argument("--keep-going", action="store_true", help="after an episode's violation")
    local.add_argument(
        "--slack-seconds",
        type=float,
        default=LocalOptions.slack_seconds,
        help="tolerance of time bounds; raise it on a loaded machine",
    )
    local.add_argument(
        "--accelerate-disk-audit",
        action="store_true",
        help="age leftover files and restart their daemon, instead of waiting up to 7 minutes",
    )
    load = add_command("load", run_jobs)
    load.add_argument("--parent-hosts", nargs="+", help="for a local pool; default: this host")
    load.add_argument("--backlog", action="store_true", help=f"needs {FULL_POOL_SETTINGS}")
    for command in (local, load):
        command.add_argument("--seed", default=str(int(time.time())), help="of jobs and faults")
        command.add_argument("--jobs", type=int, default=LocalOptions.job_count, help="at a time")
        command.add_argument("--seconds", type=float, default=30, help="duration of one episode")
    cohort = add_command("cohort", run_cohort)
    cohort.add_argument("--seed", default=str(int(time.time())), help="of sizes and faults")
    cohort.add_argument("--hosts", type=int, default=6, help="pool size")
    cohort.add_argument("--jobs", type=int, default=128, help="in all")
    cohort.add_argument("--seconds", type=float, default=200, help="work of the largest job")
    cohort.add_argument("--faults", type=int, default=17, help="including the power cut")
    job = add_command("job", run_single_job)
    job.add_argument("--slow-seconds", type=float, default=0, help="duration of the slow reads")
    job.add_argument("--forks", type=int, default=1, help="repetitions of the fork")
    for command in (load, job):
        command.add_argument("--clones", type=int, default=64, help="clones per fork, at most")
    for command in (local, load, job):
        command.add_argument("--image-mib", type=int, default=32, help="image size, at most")
    clock_server = add_command("clock-server", run_clock_server)
    clock_server.add_argument("--seconds", type=float, default=600, help="until it exits")
    clock = add_command("clock", run_clock_probe)
    clock.add_argument("--server", required=True, help="the host that runs clock-server")
    for command in (clock_server, clock):
        command.add_argument("--port", type=int, default=clocks.DEFAULT_PORT, help="UDP")
    add_command("audit", run_audit)
    add_command("leaks", run_leak_check)
    check = add_command("check", run_check)
    check.add_argument("--external-faults", action="store_true", help="faults are not recorded")
    check.add_argument("--clock-error", type=float, default=0, help="lower bound, in seconds")
    check.add_argument("--each-fork", action="store_true", help="print the times of each fork")
    return parser.parse_args()


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Takes the pool down, too.
    arguments = parse_arguments()
    arguments.history = arguments.history.resolve()
    if arguments.command in ("local", "cohort", "check", "clock-server"):
        return 1 if arguments.handler(arguments) else 0
    with tempfile.TemporaryDirectory(prefix="promises-") as directory:
        arguments.handler(arguments, create_client(arguments, Path(directory)))
    return 0


if __name__ == "__main__":
    sys.exit(main())
