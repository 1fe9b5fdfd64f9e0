#!/usr/bin/python3
"""Runs cases of matrix_cases.py in turn, and prints each run's metrics beside their targets.

Other flags, such as --clones or --transport, go to every run of fork_benchmark.py.
"""

import argparse
import json
import sys
from pathlib import Path

import fork_benchmark
from benchmark_pool import BenchmarkError, JsonObject
from matrix_cases import Case, Metric, define_cases


def run_case(name: str, case: Case, common_flags: list[str]) -> JsonObject | None:
    """Returns None if the run failed, so that the other cases still run."""
    print(f"matrix: {name}", file=sys.stderr, flush=True)
    options = fork_benchmark.parse_arguments([*common_flags, *case.flags.split(), "--quiet"])
    try:
        return {"case": name, **fork_benchmark.run_benchmark(options)}
    except BenchmarkError as error:
        print(f"matrix: {name} failed: {error}", file=sys.stderr)
        return None


def format_row(name: str, metric: Metric, results: list[JsonObject | None]) -> str:
    values = [metric.compute(result) for result in results if result is not None]
    cells = [f"{value:.3g}" for value in values] + ["failed"] * results.count(None)
    target, is_met = "", None
    if metric.maximum is not None:
        target, is_met = f"≤ {metric.maximum}", all(value <= metric.maximum for value in values)
    elif metric.minimum is not None:
        target, is_met = f"≥ {metric.minimum}", all(value >= metric.minimum for value in values)
    if is_met is not None:
        target += ", met" if is_met and None not in results else ", **missed**"
    return f"| {name} | {metric.name} | {', '.join(cells)} | {target} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", help="comma-separated names (default: all)")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case")
    parser.add_argument("--output", type=Path, help="file to append each result to, as a JSON line")
    options, common_flags = parser.parse_known_args()
    common = fork_benchmark.parse_arguments(common_flags)
    cases = define_cases(common.index_mib, common.link_mbit or fork_benchmark.DEFAULT_LINK_MBIT)
    names = options.cases.split(",") if options.cases else list(cases)
    if unknown_names := set(names) - set(cases):
        parser.error(f"unknown cases {sorted(unknown_names)}; choose from {', '.join(cases)}")

    results: dict[str, list[JsonObject | None]] = {name: [] for name in names}
    for name in names * options.repeats:
        results[name].append(result := run_case(name, cases[name], common_flags))
        if options.output and result:
            with options.output.open("a") as file:
                print(json.dumps(fork_benchmark.round_floats(result), default=str), file=file)

    print("| Case | Metric | Each run | Target |\n|---|---|---|---|")
    for name in names:
        for metric in cases[name].metrics:
            print(format_row(name, metric, results[name]))
    sys.exit(any(None in case_results for case_results in results.values()))


if __name__ == "__main__":
    main()
