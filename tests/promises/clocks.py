"""Measures the clock offsets of separate machines, and removes them from a history."""

import contextlib
import socket
import statistics
import struct
import time
from pathlib import Path

from promises.history import Event, read_file_events

DEFAULT_PORT = 7490
PROBE_COUNT = 20
PROBE_TIMEOUT_SECONDS = 0.5
# A probe holds the client's send time and a field for the server's time.
PROBE_FORMAT = struct.Struct("!dd")
TIME_FIELDS = ("time", "call_time", "start_time", "end_time")


def serve_time(port: int, duration_seconds: float) -> None:
    deadline = time.monotonic() + duration_seconds
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(("", port))
        server.settimeout(PROBE_TIMEOUT_SECONDS)
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError, struct.error):
                probe, address = server.recvfrom(PROBE_FORMAT.size)
                send_time, _ = PROBE_FORMAT.unpack(probe)
                server.sendto(PROBE_FORMAT.pack(send_time, time.time()), address)


def measure_offset(server_host: str, port: int) -> dict[str, float]:
    """Returns bounds on this host's clock minus the server's. They assume no symmetric path."""
    lower_bounds, upper_bounds = [], []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.connect((server_host, port))
        client.settimeout(PROBE_TIMEOUT_SECONDS)
        for _ in range(PROBE_COUNT):
            with contextlib.suppress(TimeoutError):
                client.send(PROBE_FORMAT.pack(time.time(), 0))
                send_time, server_time = PROBE_FORMAT.unpack(client.recv(PROBE_FORMAT.size))
                lower_bounds.append(send_time - server_time)
                upper_bounds.append(time.time() - server_time)
    if not lower_bounds:
        raise TimeoutError(f"{server_host}:{port} answered none of {PROBE_COUNT} clock probes")
    return {"min_offset": max(lower_bounds), "max_offset": min(upper_bounds)}


def read_synchronized_events(directory: Path) -> tuple[list[Event], float]:
    """Returns the events below `directory` in the clock server's time, and the remaining error.

    Each subdirectory is one host's history. The error bounds the difference between any two hosts,
    provided that each offset stayed between the extremes of its measurements.
    """
    all_events: list[Event] = []
    error_seconds = 0.0
    for host_directory in {path.parent for path in directory.rglob("*.jsonl")}:
        paths = host_directory.glob("*.jsonl")
        events = [event for path in paths for event in read_file_events(path)]
        if probes := [event for event in events if event["kind"] == "clock_offset"]:
            min_offset = min(probe["min_offset"] for probe in probes)
            max_offset = max(probe["max_offset"] for probe in probes)
            error_seconds = max(error_seconds, max_offset - min_offset)
            offset = statistics.fmean([min_offset, max_offset])
            for event in events:
                event.update({name: event[name] - offset for name in TIME_FIELDS if name in event})
        all_events += events
    return sorted(all_events, key=lambda event: float(event["time"])), error_seconds
