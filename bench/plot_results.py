#!/usr/bin/python3
"""Draws SVG plots from the JSON lines that `run_matrix.py --output` writes."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

from benchmark_pool import JsonObject
from matplotlib import figure, rcParams


def plot_overhead(axes: Any, results: list[JsonObject]) -> None:
    """One line per method through the medians. The bars span the best and the worst run."""
    series: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for result in results:
        options = result["options"]
        seconds = {name: baseline["seconds"] for name, baseline in result["baselines"].items()}
        if result["case"] == "random":
            seconds[f"Flockfork, {options['transport']}"] = result["fork_overhead_seconds"]
        for name, value in seconds.items():
            series[name][options["clones"]].append(value / result["wire_time_seconds"])
    for name, runs in sorted(series.items()):
        counts = sorted(runs)
        medians = [statistics.median(runs[count]) for count in counts]
        (line,) = axes.plot(counts, medians, marker="o", label=name)
        lows, highs = ([select(runs[count]) for count in counts] for select in (min, max))
        axes.vlines(counts, lows, highs, color=line.get_color())
    axes.set_xscale("log", base=2)
    axes.xaxis.set_major_formatter("{x:g}")
    axes.set(xlabel="Clones", ylabel="Overhead or transfer time / W")


def plot_delivery(axes: Any, results: list[JsonObject]) -> None:
    """The slowest clone of each result that was run with --timeline."""
    for result in results:
        clone = max(result["forks"][0]["clones"], key=lambda clone: float(clone["finish_seconds"]))
        if clone["timeline"]:
            times = [time / result["wire_time_seconds"] for time, _ in clone["timeline"]]
            percents = [100 * size / result["index_bytes"] for _, size in clone["timeline"]]
            axes.plot(times, percents, label=f"{result['case']}, {result['options']['transport']}")
    axes.plot([0, 1], [0, 100], color="gray", linestyle=":", label="link rate")
    axes.set(xlabel="Time since the call / W", ylabel="Index delivered to the slowest clone, %")


def main() -> None:
    plots = {"overhead": plot_overhead, "delivery": plot_delivery}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("results_path", type=Path)
    parser.add_argument("output_path", type=Path)
    options = parser.parse_args()
    results = [json.loads(line) for line in options.results_path.read_text().splitlines()]

    rcParams["svg.fonttype"] = "none"
    plot = figure.Figure(figsize=(7, 4), layout="constrained")
    axes = plot.subplots()
    plots[options.plot](axes, results)
    axes.grid(alpha=0.3)
    axes.legend()
    plot.savefig(options.output_path)


if __name__ == "__main__":
    main()
