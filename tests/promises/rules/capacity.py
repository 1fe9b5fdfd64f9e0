"""Whether faults, drains or other forks can have left a fork too few hosts."""

from promises.fault_log import ANY_HOST, REACHABLE_HOST_KINDS
from promises.history import Fork, parse_end_time, parse_time
from promises.rules.excuses import list_draining_hosts, list_parent_hosts


def list_competing_forks(fork: Fork, end_time: float) -> list[tuple[float, float]]:
    """Returns the intervals in which other forks held or awaited hosts since the call of `fork`."""
    history = fork.history
    intervals = [
        (parse_time(report["created_at"]), parse_end_time(report["finished_at"]))
        for inspection in history.find_events("inspect", is_audit=True, status=0)
        if (report := inspection["report"])["fork_id"] != fork.fork_id
    ]
    # A fork that is not committed is not listed, but can have had reservations.
    intervals += [
        (other.start_time, other.events[-1]["time"])
        for other in history.forks
        if not other.audit and other is not fork
    ]
    return [
        (first_time, last_time + history.slack_seconds)
        for first_time, last_time in intervals
        if first_time < end_time and fork.start_time < last_time + history.slack_seconds
    ]


def get_min_host_capacity(fork: Fork) -> int:
    """Returns the fewest forks that can fill a host, or 0 if the pool's settings are unknown."""
    settings = fork.history.settings
    # Stated resources or a large image let one clone fill a host.
    return 1 if "memory_limit_mib" in settings else int(settings.get("max_clone_count", 0))


def list_delaying_hosts(fork: Fork, end_time: float) -> list[str]:
    """Returns the hosts whose faults can delay `fork`. Any host can delay a fork ahead of it."""
    if not fork.clone_hosts or list_competing_forks(fork, end_time):
        return [ANY_HOST]
    return [*list_parent_hosts(fork), *fork.clone_hosts]


def may_lack_hosts(fork: Fork, end_time: float, start_time: float = 0) -> bool:
    """Whether a host can have refused `fork` or an older one, behind which it then waits."""
    history = fork.history
    start_time = max(start_time, fork.start_time)
    intervals = list_competing_forks(fork, end_time)
    counts = [sum(first <= time <= last for first, last in intervals) for time, _ in intervals]
    hosts = {*list_delaying_hosts(fork, end_time)}
    draining_hosts = list_draining_hosts(history, start_time, end_time)
    return bool(
        history.faults.list_faults(start_time, end_time, hosts)
        or any({ANY_HOST, name} & hosts for name in draining_hosts)
        or max(counts, default=0) >= get_min_host_capacity(fork)
    )


def may_lack_usable_hosts(fork: Fork, end_time: float) -> bool:
    """Whether fewer than min_clone_count of the clone hosts were certainly up and not draining."""
    history = fork.history
    unusable_hosts = list_draining_hosts(history, fork.start_time, end_time) | {
        fault["host"]
        for fault in history.faults.list_faults(fork.start_time, end_time)
        if fault["action"] not in REACHABLE_HOST_KINDS and not fault.get("peer")
    }
    if not unusable_hosts or ANY_HOST in unusable_hosts:  # Without etcd, every lease can expire.
        return bool(unusable_hosts)
    usable_count = len(fork.clone_hosts - unusable_hosts) - (fork.parent_host == ANY_HOST)
    return bool(usable_count < (fork.call["min_clone_count"] or fork.call["clone_count"]))
