"""Unaligned BAM that is an object in S3."""

import subprocess
from dataclasses import replace

from storage.s3_server import run_s3_server
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork


def test_object_is_converted_on_either_data_path(shared_pool, tmp_path):
    record = b"@read%d\n" + b"ACGT" * 250 + b"\n+\n" + b"I" * 1000 + b"\n"
    text = b"".join(record % index for index in range(2000))
    bam = subprocess.check_output("samtools import -O bam,level=0 -0 -".split(), input=text)
    scenario = replace(create_copy_scenario(), inputs=[[bam]], expected_output=text)
    with (
        run_s3_server(StorageNetwork(shared_pool)) as server,
        create_storage_job(server, tmp_path, scenario) as job,
    ):
        for data_path in ("direct", "submitter"):
            job.assert_success(job.start_map(f"--data-path={data_path}"))
