"""P1 for repeat forks, whose clones map images that their hosts derive from earlier ones."""

import contextlib
import threading
from pathlib import Path

import pytest

from promises.history import History, read_events
from promises.repeat_scenarios import (
    MIN_IMAGE_MIB,
    MOVE_ROUTE,
    PARENT_ROUTES,
    ROUTES,
    describe_image,
)
from promises.rules import find_violations
from promises.scenarios import PAGES_PER_MIB
from promises.summary import count_coverage

PAGE_COUNT = MIN_IMAGE_MIB * PAGES_PER_MIB
# Less than an eighth of a 2 MiB block, which therefore stays a huge page after a discard.
CHANGED_PAGE_COUNT = 40
FULL_SCAN = {"read_count": PAGE_COUNT}
HOSTS = ("host0", "host1")


def create_plan(parent_route, clone_route, **fields):
    """The clone verifies every page, changes many, and verifies every page again."""
    attempt = {
        "first_scan": FULL_SCAN,
        "changes": [{"route": clone_route, "page_count": PAGE_COUNT - 700}],
        "second_scan": FULL_SCAN,
    }
    return {
        "changes": [{"route": parent_route, "page_count": CHANGED_PAGE_COUNT}],
        "parent_write_page_step": 0,
        "timeout_ms": 60_000,
        "attempts": [[attempt]],
        **fields,
    }


def create_route_plans(kind):
    return [
        create_plan(route, "store" if route in PARENT_ROUTES else route)
        for route in (MOVE_ROUTE, *ROUTES[kind], "store")
    ]


def run_checked_job(client, kind, plans):
    image = describe_image(kind, PAGE_COUNT, has_huge_pages=True)
    client.run_job("job", {"image": image, "forks": plans})
    client.audit_forks()
    client.record_paging_counters(HOSTS)
    history = History(read_events(client.history_directory))
    violations = [str(violation) for violation in find_violations(history)]
    assert not violations, "\n".join(violations)
    assert {fork.audit["state"] for fork in history.forks} == {"succeeded"}
    assert len(history.forks) >= len(plans)
    return count_coverage(history)


@pytest.mark.emulated
@pytest.mark.parametrize("kind", ROUTES)
def test_clones_read_the_changes_of_every_route(create_pool, create_client, kind):
    plans = create_route_plans(kind)
    coverage = run_checked_job(create_client(create_pool(len(HOSTS))), kind, plans)
    if kind != "shared":
        assert coverage["paging inherited_pages"] > (len(plans) - 1) * PAGE_COUNT / 2
    if kind == "private":
        assert coverage["clones that map a host image"] == len(plans)


@pytest.mark.emulated
def test_running_clones_read_no_page_of_a_later_fork(create_pool, create_client):
    attempt = {"scans_in_orphan": True, "first_scan": FULL_SCAN}
    plans = [create_plan("store", "store", attempts=[[attempt]])]
    attempts = [[{"first_scan": FULL_SCAN, "sleep_ms": 1000, "second_scan": FULL_SCAN}]]
    for route in ("store", "dontneed", "exchange", "mmap"):
        plans.append(create_plan(route, "store", parent_ending="close", attempts=attempts))
    coverage = run_checked_job(create_client(create_pool(len(HOSTS))), "private", plans)
    assert coverage["paging inherited_pages"] > PAGE_COUNT / 2


def test_partly_evicted_image_is_completed(create_pool, create_client):
    pool = create_pool(len(HOSTS), settings={"cache.limit_mib": MIN_IMAGE_MIB * 2 // 3})
    # The delay lets the previous fork end, so that its image is idle.
    plans = [plan | {"delay_ms": 300} for plan in create_route_plans("private")]
    coverage = run_checked_job(create_client(pool), "private", plans)
    assert min(coverage["paging evicted_pages"], coverage["paging inherited_pages"]) > PAGE_COUNT


def read_kernel_counter(name):
    return int(dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))[name])


@contextlib.contextmanager
def swap_and_compact_memory():
    """Acts on the whole machine, which must be the emulator's."""
    stop_event = threading.Event()

    def run_rounds():
        while not stop_event.wait(0.3):
            with contextlib.suppress(BlockingIOError):  # Fewer bytes were reclaimed.
                Path("/sys/fs/cgroup/memory.reclaim").write_text("64M")
            Path("/proc/sys/vm/compact_memory").write_text("1")

    settings = {
        Path("/proc/sys/vm/swappiness"): "200",
        Path("/sys/kernel/mm/transparent_hugepage/khugepaged/scan_sleep_millisecs"): "50",
    }
    with contextlib.ExitStack() as stack:
        for path, value in settings.items():
            stack.callback(path.write_text, path.read_text())
            path.write_text(value)
        thread = threading.Thread(target=run_rounds)
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop_event.set)
        yield


@pytest.mark.emulated_only
@pytest.mark.emulated_long
def test_changes_survive_swap_compaction_and_collapse(create_pool, create_client):
    client = create_client(create_pool(len(HOSTS)))
    names = ("pswpin", "pgmigrate_success", "thp_collapse_alloc")
    initial_counts = {name: read_kernel_counter(name) for name in names}
    with swap_and_compact_memory():
        coverage = run_checked_job(client, "private", create_route_plans("private"))
    assert coverage["paging inherited_pages"] > PAGE_COUNT
    assert [name for name in names if read_kernel_counter(name) == initial_counts[name]] == []
