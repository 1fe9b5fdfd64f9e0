#!/usr/bin/python3
"""Draws the timeline of a job from the file of `flockfork map --report`."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import figure, rcParams


def plot_tasks(axes: Any, tasks: list[dict[str, Any]]) -> None:
    """One bar for the counted run of each task. Overlapping runs of one host are darker."""
    axes.barh(
        [task["clone_id"] for task in tasks],
        [task["execution_seconds"] for task in tasks],
        left=[task["commit_seconds"] - task["execution_seconds"] for task in tasks],
        height=1, alpha=0.45, linewidth=0, label="Task",
    )
    axes.set(xlabel="Seconds since the command started", ylabel="Clone")
    axes.margins(x=0.01, y=0.01)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_path", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--floor-seconds", type=float, help="the job floor of job_benchmark.py")
    options = parser.parse_args()
    report = json.loads(options.report_path.read_text())

    rcParams["svg.fonttype"] = "none"
    plot = figure.Figure(figsize=(8, 3.2), dpi=110, layout="constrained")
    axes = plot.subplots()
    plot_tasks(axes, report["slices"])
    if options.floor_seconds is not None:
        axes.axvline(options.floor_seconds, color="tab:red", linestyle="--", label="Job floor")
    axes.axvline(report["elapsed_seconds"]["end"], color="black", label="The command exits")
    axes.set_xlim(left=0)
    axes.legend(ncols=3, loc="lower center", bbox_to_anchor=(0.5, 1), frameon=False)
    plot.savefig(options.output_path)


if __name__ == "__main__":
    main()
