"""Detached parents, which an episode stores under faults and audits after them."""

import contextlib
import json
import math
import random
from collections.abc import Collection
from dataclasses import replace
from pathlib import Path

from local_pool import LocalPool, wait_until

from promises.client import LIVENESS_SECONDS, Client
from promises.history import History, read_events
from promises.map_scenarios import draw_resident_scenario
from promises.resources import CLEANUP_SECONDS

PIN_PREFIX = "/flockfork/stored-images/pins/"
PIN_REMOVAL_SECONDS = 3


def run_detached_parent_job(
    client: Client, job: str, name: str, uid: int, host: str | None, max_clone_count: int
) -> None:
    scenario = draw_resident_scenario(random.Random(job), name, max_clone_count)
    request = replace(scenario.get_request(), uid=uid)
    client.record_request(job, "resident", request, parent_name=name)
    client.run_map_job(job, scenario.apply_request(request), host)


def count_possibly_lost_pins(history: History) -> int:
    """Each fault of a command's own host or of etcd can keep its daemon from removing its pin."""
    pin_count = 0
    for start in history.find_events("job_start"):
        end = history.find_event("job_exit", job=start["job"]) or {"time": math.inf}
        times = (start["time"], end["time"] + PIN_REMOVAL_SECONDS)
        pin_count += len(history.faults.list_faults(*times, [start["host"]]))
        pin_count += history.faults.is_store_delayed(*times)
    return pin_count


def _expire_lost_pins(pool: LocalPool, max_pin_count: int) -> None:
    """Such a pin would keep its image for 3 minutes. Any further pin stays, and causes a leak."""

    def list_leases() -> list[int]:
        listing = pool.run_etcdctl("store0", "get", PIN_PREFIX, "--prefix", "-w", "json")
        return [pin["lease"] for pin in json.loads(listing).get("kvs", []) if "lease" in pin]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: len(list_leases()) <= max_pin_count, CLEANUP_SECONDS)
    for lease in list_leases()[:max_pin_count]:
        pool.run_etcdctl("store0", "lease", "revoke", f"{lease:x}", check=False)


def audit_detached_parents(
    client: Client, pool: LocalPool, data_directories: Collection[Path]
) -> None:
    """Records each parent's replicas and the output of one more job, and then removes it."""
    history = History(read_events(client.history_directory))
    if not history.find_events("detach"):
        return
    _expire_lost_pins(pool, count_possibly_lost_pins(history))

    def have_two_replicas() -> bool:
        rows = client.read_listing("parents")
        return rows is not None and all(row["replica_count"] == 2 for row in rows)

    def list_copies() -> list[str]:
        patterns = ("images/*", "image-cache/*")
        return [str(path) for d in data_directories for p in patterns for path in d.glob(p)]

    with contextlib.suppress(TimeoutError):
        wait_until(have_two_replicas, LIVENESS_SECONDS)
    for row in client.read_listing("parents") or []:
        name, uid = row["name"], row["uid"]
        client.record_event("parent_audit", **row)
        run_detached_parent_job(client, f"{name}-audit", name, uid, "host0", max_clone_count=2)
        client.run_command("remove-parent", name, "--uid", uid)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_copies(), CLEANUP_SECONDS)
    if paths := list_copies():
        client.record_event("leak", paths=paths)
