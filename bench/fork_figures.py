"""Turns the raw report of one fork into the figures that bench/README.md defines."""

import math
import statistics
from collections.abc import Mapping, Sequence

from benchmark_pool import JsonObject

# Maps an interface name to its received and sent bytes.
InterfaceBytes = Mapping[str, Sequence[int]]
RECEIVED, SENT = 0, 1


def get_percentile(values: Sequence[float], percent: float) -> float:
    """Returns the nearest-rank percentile."""
    return sorted(values)[max(math.ceil(len(values) * percent / 100) - 1, 0)]


def summarize_values(values: Sequence[float]) -> JsonObject:
    return {f"p{percent}": get_percentile(values, percent) for percent in (50, 99, 100)}


def subtract_interface_bytes(after: InterfaceBytes, before: InterfaceBytes, direction: int) -> int:
    """Returns the increase on the busiest interface: a sum would count tunnelled bytes twice."""
    return max(after[name][direction] - before[name][direction] for name in after if name in before)


def describe_clone(report: JsonObject, call_time: float) -> JsonObject:
    """Converts a clone's report to seconds since the parent called ff_fork."""
    origin = call_time - report["clock_offset_seconds"]
    clone = {name: value for name, value in report.items() if not name.endswith("_time")}
    clone["start_seconds"] = report["return_time"] - origin
    clone["finish_seconds"] = report["finish_time"] - origin
    clone["timeline"] = [[time - origin, size] for time, size in report["timeline"]]
    clone["received_bytes"] = subtract_interface_bytes(
        clone.pop("interface_bytes"), clone.pop("initial_interface_bytes"), RECEIVED
    )
    if "reference_seconds" in report:
        clone["overhead_seconds"] = clone["finish_seconds"] - min(report["reference_seconds"])
    return clone


def describe_fork(report: JsonObject, inspection: JsonObject) -> JsonObject:
    """Combines the guest's "finished" event with the output of `flockfork inspect`."""
    clones = [describe_clone(clone, report["call_time"]) for clone in report["clones"]]
    slowest_clone = max(clones, key=lambda clone: float(clone["finish_seconds"]))
    parent_start_seconds = report["return_time"] - report["call_time"]
    start_seconds = max(parent_start_seconds, *(clone["start_seconds"] for clone in clones))
    figures = {
        "pause_ms": inspection["pause_ms"],
        "parent_start_ms": 1000 * parent_start_seconds,
        "start_latency_ms": 1000 * start_seconds,
        "clock_uncertainty_ms": 1000 * max(clone["clock_uncertainty_seconds"] for clone in clones),
        "fork_overhead_seconds": slowest_clone.get("overhead_seconds"),
        "slowest_finish_seconds": slowest_clone["finish_seconds"],
        "bare_fork_ms": 1000 * report["bare_fork_seconds"],
        "restart_count": sum(clone["attempt"] - 1 for clone in clones),
        **{name: inspection[name] for name in ("fork_id", "image_bytes", "descriptor_bytes")},
        **{name: report[name] for name in ("index_bytes", "parent_bytes", "load_seconds")},
        "parent_huge_page_fraction": report["parent_huge_page_bytes"] / report["parent_bytes"],
        "memory_servers": inspection["memory_servers"],
        "clones": clones,
    }
    if "reference_seconds" in slowest_clone:
        figures["reference_slice_seconds"] = min(slowest_clone["reference_seconds"])
        figures["median_overhead_seconds"] = statistics.median(
            clone["overhead_seconds"] for clone in clones
        )
        slowest_repeat = max(clones, key=lambda clone: float(clone["resident_seconds"]))
        figures["no_fork_overhead_seconds"] = slowest_repeat["resident_seconds"] - min(
            slowest_repeat["reference_seconds"]
        )
        figures["first_slice_speed_fraction"] = statistics.median(
            statistics.median(clone["reference_seconds"])
            / (clone["finish_seconds"] - clone["start_seconds"])
            for clone in clones
        )
        figures["reference_huge_page_fraction"] = slowest_clone["reference_huge_page_fraction"]
        figures["resident_speed_fraction"] = statistics.median(
            statistics.median(clone["reference_seconds"]) / clone["resident_seconds"]
            for clone in clones
        )
    for name in ("idle_fault_ms", "loaded_fault_ms"):
        if clones[0].get(name):
            figures[name] = summarize_values(clones[0][name])
    return figures


def describe_traffic(
    server_counters: Mapping[str, int], sent_bytes: int, index_bytes: int
) -> JsonObject:
    """Describes what the parent's host sent until every clone had finished its first slice."""
    payload_names = ("group_payload_bytes", "unicast_payload_bytes", "repair_bytes")
    return {
        "copies": sum(server_counters.get(name, 0) for name in payload_names) / index_bytes,
        "standby_copies": server_counters.get("standby_payload_bytes", 0) / index_bytes,
        "bytes_sent": sent_bytes,
        "server_counters": dict(server_counters),
    }
