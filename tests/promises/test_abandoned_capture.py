"""A nested fork times out while the daemon reads pages of the clone that never arrive."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from local_pool import wait_until

from promises.history import History, read_events
from promises.resources import count_resources


def test_nested_fork_that_lacks_pages_leaves_nothing_behind(create_pool, create_client):
    settings = {"standby": False, "transport.prefetch": False, "source_timeout_seconds": 8}
    pool = create_pool(3, settings=settings, link_mbit=20)
    client = create_client(pool)
    daemon_pid = pool.get_daemon_pid("host1")
    baseline = count_resources(daemon_pid)
    plan = {"timeout_ms": 60_000, "clone_hosts": "host1", "parent_ending": "close"}
    plan |= {"max_attempts": 1, "nested_forks": [{"timeout_ms": 3000}]}
    image = {"page_count": 16384, "is_shared": True}

    def find_event(kind):
        return History(read_events(client.history_directory)).find_event(kind, is_nested=True)

    with ThreadPoolExecutor() as executor:
        job = executor.submit(client.run_job, "job", {"image": image, "forks": [plan]}, "host0")
        wait_until(lambda: find_event("fork_call"))
        time.sleep(1.5)  # The capture now copies the shared image, which would take 25 s.
        pool.inject_fault("host0", "kill")
        job.result()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not count_resources(daemon_pid) - baseline, 20)
    assert not count_resources(daemon_pid) - baseline
