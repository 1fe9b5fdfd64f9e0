"""A quota on data_directory counts like the size of its disk."""

import sys

from file_views import assign_boot_ids, run_view_pool

MOUNT_SCRIPT = """cd "$0"; truncate -s 1G disk; mkfs.btrfs -q disk; mkdir top
    mount -o loop disk top; btrfs quota enable top; btrfs subvolume create top/data
    btrfs qgroup limit 200M top/data; mount -B top/data data"""
PROGRAM = """
import flockfork, os, sys
with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
    if cluster.is_clone:
        try:
            cluster.commit_result(os.urandom(int(sys.argv[1]) << 20))
        except OSError as error:
            cluster.commit_result(str(error).encode())
print(cluster.read_result(1, size=1000))
"""


def test_result_leaves_min_free_disk_mib_of_a_btrfs_quota_free(run_pool):
    with run_view_pool(run_pool, 2, settings={"min_free_disk_mib": 150}) as view:
        assign_boot_ids(view.pool, 2, MOUNT_SCRIPT)
        for size_mib, is_refused in [(10, False), (80, True)]:
            output = view.run_flockfork("run", "--", sys.executable, "-c", PROGRAM, size_mib).stdout
            assert ("min_free_disk_mib is 150" in output) == is_refused
