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


def run_detached_parent_job(
    client: Client, job: str, name: str, uid: int, host: str | None, max_clone_count: int
) -> None:
    scenario = draw_resident_scenario(random.Random(job), name, max_clone_count)
    request = replace(scenario.get_request(), uid=uid)
    client.record_request(job, "resident", request, parent_name=name)
    client.run_map_job(job, scenario.apply_request(request), host)


def _expire_process_pins(pool: LocalPool) -> None:
    """A pin whose daemon a fault has ended or cut off would keep its image for 3 minutes."""
    listing = json.loads(pool.run_etcdctl("store0", "get", PIN_PREFIX, "--prefix", "-w", "json"))
    for pin in listing.get("kvs", []):
        if "lease" in pin:
            pool.run_etcdctl("store0", "lease", "revoke", f"{pin['lease']:x}", check=False)


def audit_detached_parents(
    client: Client, pool: LocalPool, data_directories: Collection[Path]
) -> None:
    """Records each parent's replicas and the output of one more job, and then removes it."""
    history = History(read_events(client.history_directory))
    if not history.find_events("detach"):
        return
    if history.faults.list_faults(0, math.inf):
        _expire_process_pins(pool)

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
