#!/usr/bin/python3
"""Draws SVG plots from the JSON lines that `run_matrix.py --output` writes."""

import argparse
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

from matplotlib import figure, rcParams
from matrix_cases import CASE_GROUPS, DELIVERY_PERCENTS
from matrix_report import Record, read_records


def plot_overhead(axes: Any, records: list[Record]) -> None:
    """One line per method through the medians. The bars span the best and the worst run."""
    series: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for record in records:
        configuration = record.configuration
        if record.case_name == "random":
            name = f"Flockfork, {configuration.transport}"
            series[name][configuration.clones].append(record.values[0])
        elif record.case_name in CASE_GROUPS["peers"]:
            series[record.case_name][configuration.clones].append(record.values[-1])
    for name, runs in sorted(series.items()):
        counts = sorted(runs)
        medians = [statistics.median(runs[count]) for count in counts]
        (line,) = axes.plot(counts, medians, marker="o", label=name)
        lows, highs = ([select(runs[count]) for count in counts] for select in (min, max))
        axes.vlines(counts, lows, highs, color=line.get_color())
    axes.set_xscale("log", base=2)
    axes.xaxis.set_major_formatter("{x:g}")
    axes.set(xlabel="Clones", ylabel="Overhead or transfer time / W")


def plot_delivery(axes: Any, records: list[Record]) -> None:
    """One line for each run of a delivery case."""
    for record in records:
        if record.case_name in CASE_GROUPS["deliveries"]:
            label = f"{record.case_name}, {record.configuration.transport}"
            axes.plot(record.values, DELIVERY_PERCENTS, marker=".", label=label)
    axes.plot([0, 1], [0, 100], color="gray", linestyle=":", label="link rate")
    axes.set(xlabel="Time since the call / W", ylabel="Index delivered to the slowest clone, %")


def main() -> None:
    plots = {"overhead": plot_overhead, "delivery": plot_delivery}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("results_path", type=Path)
    parser.add_argument("output_path", type=Path)
    options = parser.parse_args()
    records = [record for record in read_records(options.results_path) if record.values]

    rcParams["svg.fonttype"] = "none"
    plot = figure.Figure(figsize=(7, 4), layout="constrained")
    axes = plot.subplots()
    plots[options.plot](axes, records)
    axes.grid(alpha=0.3)
    axes.legend()
    plot.savefig(options.output_path)


if __name__ == "__main__":
    main()
