"""The copies of a detached parent's image in a host's memory and disk cache."""

import os
import re

from local_pool import wait_until
from parent_client import EXPECTED_OUTPUT, Client, read_output


def test_cached_image_replaces_fetches_unless_it_is_damaged(create_pool, tmp_path):
    # A prefetch around a single new fault would exceed 1% of this image.
    pool = create_pool(2, settings={"standby": False, "transport.prefetch": False})
    client = Client(pool, tmp_path)
    cache_directory = pool.get_data_directory("host1") / "image-cache"

    def read_counter(name):
        metrics = pool.run_command("metrics", "--host=host1").stdout
        return int(float(re.findall(rf"(?m)^flockfork_paging_{name}_total (\S+)", metrics)[0]))

    def run_job():
        """Returns the fraction of the image that host1 has fetched."""
        job = client.start_job("--clone-hosts=host1", clone_count=1)
        assert read_output(job) == EXPECTED_OUTPUT
        wait_until(lambda: not any(host["clone_count"] for host in pool.read_json("hosts")))
        fork = pool.read_json("inspect", pool.read_json("forks")[-1]["fork_id"])
        return fork["members"][0]["paging"]["received_bytes"] / fork["image_bytes"]

    def fill_cache():
        """A warm host completes its blocks, so this runs jobs until one fetches nothing."""
        wait_until(lambda: run_job() == 0)
        fork = pool.read_json("inspect", pool.read_json("forks")[-1]["fork_id"])
        page_count = fork["members"][0]["paging"]["reused_bytes"] // 4096
        wait_until(lambda: read_counter("disk_written_pages") >= page_count)

    assert read_output(client.start_parent(options=["--detach"])) == "ready\n"
    fill_cache()
    (path,) = cache_directory.iterdir()
    pool.inject_fault("all", "kill-daemon")
    pool.inject_fault("all", "restart")
    assert run_job() < 0.01 and read_counter("disk_read_pages") == 0
    pool.inject_fault("all", "reboot")
    assert run_job() < 0.01 and read_counter("recovered_pages") == 0

    with path.open("r+b") as file:
        for offset in range(1 << 20, path.stat().st_size - (1 << 20), 100_000):
            os.pwrite(file.fileno(), b"damage", offset)
    pool.inject_fault("host1", "reboot")
    assert run_job() > 0.01 and read_counter("damaged_pages") > 0

    pool.inject_fault("host1", "kill")
    pool.run_command("remove-parent", client.name)
    pool.inject_fault("host1", "restart")
    wait_until(lambda: not path.exists())
    wait_until(lambda: not any(host["image_count"] for host in pool.read_json("hosts")))
