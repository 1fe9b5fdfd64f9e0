#!/usr/bin/python3
"""Runs cases of matrix_cases.py in each configuration, and prints every run beside its target.

Other flags, such as --set, go to every run of fork_benchmark.py.
"""

import argparse
import contextlib
import itertools
import sys
from pathlib import Path

import fork_benchmark
from benchmark_pool import BenchmarkError
from matrix_cases import CASE_GROUPS, define_cases
from matrix_report import Configuration, Record, format_report, read_records


def run_case(name: str, configuration: Configuration, common_flags: list[str]) -> Record:
    """A run that fails has no values, and the other cases still run."""
    case = define_cases(configuration.index_mib, configuration.link_mbit)[name]
    flags = [*configuration.format_flags(), *common_flags, *case.flags.split(), "--quiet"]
    try:
        result = fork_benchmark.run_benchmark(fork_benchmark.parse_arguments(flags))
    except BenchmarkError as error:
        print(f"matrix: {name} failed: {error}", file=sys.stderr)
        return Record(name, configuration, [])
    return Record(name, configuration, [float(metric.compute(result)) for metric in case.metrics])


def list_configurations(options: argparse.Namespace) -> list[Configuration]:
    """By default W is about 4 s, and the clones' copies together fit in 16 GiB."""
    configurations = []
    for clones, transport, mtu in itertools.product(options.clones, options.transport, options.mtu):
        index_mib, link_mbit = (512, 1000) if clones <= 32 else (192, 400)
        index_mib, link_mbit = options.index_mib or index_mib, options.link_mbit or link_mbit
        configurations.append(Configuration(clones, transport, mtu, index_mib, link_mbit))
    return configurations


def parse_case_names(text: str) -> list[str]:
    names = [name for word in text.split(",") for name in CASE_GROUPS.get(word, [word])]
    if unknown_names := set(names) - set(CASE_GROUPS["all"]):
        choices = ", ".join([*CASE_GROUPS, *CASE_GROUPS["all"]])
        raise argparse.ArgumentTypeError(f"unknown {sorted(unknown_names)}; choose from {choices}")
    return names


def parse_shard(text: str) -> slice:
    number, count = map(int, text.split("/"))
    if not 1 <= number <= count:
        raise argparse.ArgumentTypeError(f"{text} is not K/N with K from 1 to N")
    return slice(number - 1, None, count)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_flag = parser.add_argument
    add_flag("--cases", type=parse_case_names, default="all", help="cases or groups, with commas")
    add_flag("--clones", type=int, nargs="+", default=[16])
    add_flag("--transport", choices=("multicast", "relay"), nargs="+", default=["multicast"])
    add_flag("--mtu", type=int, nargs="+", default=[9000])
    add_flag("--index-mib", type=int, help="default: 512, or 192 for over 32 clones")
    add_flag("--link-mbit", type=int, help="default: 1000, or 400 for over 32 clones")
    add_flag("--repeats", type=int, default=3, help="runs of each case in each configuration")
    add_flag("--shard", type=parse_shard, default="1/1", help="K/N: every Nth run, from the Kth")
    add_flag("--output", type=Path, help="file to append each run to, as a short JSON line")
    add_flag("--no-report", action="store_true", help="print no table")
    add_flag("--report", type=Path, metavar="FILE", help="print the table of earlier runs instead")
    return parser.parse_known_args()


def main() -> None:
    options, common_flags = parse_arguments()
    if options.report:
        print(format_report(read_records(options.report)))
        return
    runs = list(itertools.product(options.cases, list_configurations(options))) * options.repeats
    records = []
    with options.output.open("a") if options.output else contextlib.nullcontext() as file:
        for name, configuration in runs[options.shard]:
            if not options.no_report:
                print(f"matrix: {name}, {configuration.format_name()}", file=sys.stderr, flush=True)
            records.append(run_case(name, configuration, common_flags))
            if file:
                print(records[-1].format_json(), file=file, flush=True)
    if not options.no_report:
        print(format_report(records))
    sys.exit(not all(record.values for record in records))


if __name__ == "__main__":
    main()
