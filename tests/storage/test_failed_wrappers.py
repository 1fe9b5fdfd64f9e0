"""A job that fails after its input has been deleted from S3 while its wrapper script continued."""

import dataclasses

import pytest
from local_pool import wait_until
from storage.s3_server import run_s3_server
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork


@pytest.fixture(scope="module")
def server(shared_pool):
    with run_s3_server(StorageNetwork(shared_pool)) as s3_server:
        yield s3_server


@pytest.mark.parametrize(
    ("output_storage", "deletes_input"), [("file", True), ("s3", True), ("s3", False)]
)
def test_output_is_kept_only_without_the_input(server, tmp_path, output_storage, deletes_input):
    script = f"""sed -n p "$1"; cd {tmp_path}; : >continued
        while [ -e continued ]; do sleep 0.05; done; false"""
    # The output has several parts.
    scenario = dataclasses.replace(
        create_copy_scenario(20_000), command=["sh", "-ec", script, "sh", "{}"]
    )
    with create_storage_job(server, tmp_path, scenario, "s3", output_storage) as job:
        process = job.start_map()
        wait_until((tmp_path / "continued").exists, timeout_seconds=180)
        if deletes_input:
            server.delete_object(job.input_names[0])
        (tmp_path / "continued").unlink()
        job.assert_failure(process, "after the clones had finished")
        if deletes_input:
            is_complete = job.read_content(f"{job.output_name}.failed") == scenario.expected_output
            assert is_complete
        else:
            assert len(server.list_keys(job.bucket_url)) == 2
