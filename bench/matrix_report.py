"""The record of one run of the matrix, and the table that compares such records with targets."""

import dataclasses
import json
import statistics
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from matrix_cases import Metric, compute_wire_seconds, define_cases


@dataclasses.dataclass(frozen=True, order=True)
class Configuration:
    clones: int
    transport: str
    mtu: int
    index_mib: int
    link_mbit: int

    def format_flags(self) -> list[str]:
        """Returns the flags of fork_benchmark.py."""
        fields = dataclasses.asdict(self).items()
        return [f"--{name.replace('_', '-')}={value}" for name, value in fields]

    def format_name(self) -> str:
        return f"{self.clones} clones, {self.transport}, MTU {self.mtu}"


@dataclasses.dataclass(frozen=True)
class Record:
    case_name: str
    configuration: Configuration
    values: list[float]  # One for each metric of the case, or none if the run failed.

    def format_json(self) -> str:
        values = [float(f"{value:.4g}") for value in self.values]
        fields = [self.case_name, *dataclasses.astuple(self.configuration), values]
        return json.dumps(fields, separators=(",", ":"))


def read_records(path: Path) -> list[Record]:
    rows = [json.loads(line) for line in path.read_text().splitlines() if line.strip()]
    return [Record(row[0], Configuration(*row[1:-1]), row[-1]) for row in rows]


def format_target(metric: Metric) -> str:
    if metric.maximum is not None:
        return f"≤ {metric.maximum}"
    return "" if metric.minimum is None else f"≥ {metric.minimum}"


def format_value(metric: Metric, value: float) -> str:
    is_above = metric.maximum is not None and value > metric.maximum
    is_below = metric.minimum is not None and value < metric.minimum
    return f"**{value:.3g}**" if is_above or is_below else f"{value:.3g}"


def format_cell(
    metric: Metric, metric_index: int, records: list[Record], undisturbed: list[Record]
) -> str:
    """Lists the runs of one case in one configuration. `undisturbed` are its random scans."""
    values = [record.values[metric_index] for record in records if record.values]
    if metric.compare and values:
        overheads = [record.values[0] for record in undisturbed if record.values]
        if not overheads:
            return "needs the case random"
        configuration = records[0].configuration
        wire_seconds = compute_wire_seconds(configuration.index_mib, configuration.link_mbit)
        median_seconds = statistics.median(overheads) * wire_seconds
        values = [metric.compare(value * wire_seconds, median_seconds) for value in values]
    failures = ["**failed**"] * (len(records) - len(values))
    return ", ".join([format_value(metric, value) for value in values] + failures)


def format_report(records: Iterable[Record]) -> str:
    """Returns a Markdown table with a column for each configuration. Misses are bold."""
    runs: dict[str, dict[Configuration, list[Record]]] = defaultdict(lambda: defaultdict(list))
    for record in records:
        runs[record.case_name][record.configuration].append(record)
    columns = sorted({configuration for case_runs in runs.values() for configuration in case_runs})
    rows = [["Case", "Metric", "Target", *(column.format_name() for column in columns)]]
    rows.append(["---"] * len(rows[0]))
    undisturbed = runs.get("random", {})
    for name, case in define_cases(index_mib=1, link_mbit=1).items():
        for index, metric in enumerate(case.metrics if name in runs else []):
            cells = [
                format_cell(metric, index, runs[name][column], undisturbed.get(column, []))
                for column in columns
            ]
            rows.append([name, metric.name, format_target(metric), *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
