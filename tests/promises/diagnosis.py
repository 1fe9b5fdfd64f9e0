"""Selects the events and log lines that concern an episode's violations."""

import json
import re
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path

from promises.history import Event, History
from promises.rules import Violation

FORK_ID_PATTERN = re.compile(r"[0-9a-f]{13}-[0-9a-f]{8}")
MAX_VIOLATION_COUNT = 3
MAX_SECTION_LINE_COUNT = 12
MAX_LOG_LINE_COUNT = 25
MAX_LINE_LENGTH = 400


def format_diagnosis(violations: Sequence[Violation], history: History, directory: Path) -> str:
    """Returns fewer than 80 lines. `directory` holds the history and the subdirectory logs."""
    violation_text = "\n".join(map(str, violations[:MAX_VIOLATION_COUNT]))
    job_events = [
        event
        for kind in ("request", "job_start", "job_exit")
        for event in history.find_events(kind)
        if json.dumps(event["job"]) in violation_text
    ]
    reports = "".join(
        report for event in history.find_events("unfinished_forks") for report in event["reports"]
    )
    fork_ids = set(FORK_ID_PATTERN.findall(f"{violation_text} {job_events} {reports}"))
    sections = {
        f"{len(violations)} violations in {directory}": violation_text.splitlines(),
        "their jobs": [_format_event(event) for event in job_events],
        "unfinished forks at the timeout": [line for line in reports.splitlines() if line],
        "faults": [_format_fault(event) for event in history.find_events("fault")],
    }
    sections = {title: lines[:MAX_SECTION_LINE_COUNT] for title, lines in sections.items()}
    sections["daemons"] = _select_log_lines(sorted(directory.glob("logs/host*")), fork_ids)
    return "\n".join(
        line[:MAX_LINE_LENGTH]
        for title, lines in sections.items()
        if lines
        for line in (f"{title}:", *lines)
    )


def _format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).time().isoformat("milliseconds")


def _format_event(event: Event) -> str:
    fields = " ".join(f"{name}={value!r}" for name, value in event.items() if name != "time")
    return f"{_format_time(event['time'])} {fields}"


def _format_fault(event: Event) -> str:
    interval = f"{_format_time(event['start_time'])} to {_format_time(event['end_time'])}"
    return f"{interval} {event['action']} {event['host']} {event.get('peer', '')}"


def _select_log_lines(log_paths: Iterable[Path], fork_ids: set[str]) -> list[str]:
    """Returns the first of each message about `fork_ids`, then of each warning about no fork."""
    lines: dict[str, tuple[bool, str]] = {}
    for path in log_paths:
        for line in path.read_text(errors="replace").splitlines():
            timestamp, _, message = line.partition(" level=")
            named_ids = set(FORK_ID_PATTERN.findall(message))
            is_warning = not message.startswith(("info", "warning clone limits are off"))
            if named_ids & fork_ids or (is_warning and not named_ids):
                text = f"{path.name} {message}"
                lines.setdefault(text, (not named_ids, f"{timestamp[11:23]} {text}"))
    return sorted(line for _, line in sorted(lines.values())[:MAX_LOG_LINE_COUNT])
