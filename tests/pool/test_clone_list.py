"""The clone list of an elastic fork, which the daemon reads from etcd."""

import time

from local_pool import wait_until

STORES = "store0,store1,store2"
STALL_SECONDS = 4  # Longer than the daemon's default timeout for etcd.


def test_clone_list_outlasts_a_stall_of_etcd(create_pool):
    pool = create_pool(2)
    parent = pool.start_guest("clone_list_reader")

    def request_clone_count():
        print(file=parent.stdin, flush=True)

    wait_until(lambda: request_clone_count() or parent.stdout.readline() == "1\n")
    pool.inject_fault(STORES, "pause")
    request_clone_count()
    time.sleep(STALL_SECONDS)
    pool.inject_fault(STORES, "resume")
    assert parent.stdout.readline() == "1\n"
