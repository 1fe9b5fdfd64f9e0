"""BAM and CRAM that are objects in S3."""

import subprocess
from dataclasses import replace

import pytest
from storage.s3_server import run_s3_server
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork
from test_map_realignment import write_alignments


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


@pytest.mark.parametrize("name, storage", [("sorted.bam", "http"), ("sorted.cram", "s3")])
def test_sorted_object_is_collated_like_a_file(shared_pool, tmp_path, name, storage):
    write_alignments(tmp_path, pair_count=3000)
    options = ["--clones=3", f"--input-reference={tmp_path}/old.fa"]
    command = ["minimap2", "-ax", "sr", f"{tmp_path}/old.fa", "{1}", "{2}"]
    paths = [f"--input={tmp_path}/{name}"] * 2 + [f"--output={tmp_path}/expected.bam"]
    shared_pool.run_command("map", *options, *paths, "--", *command)
    text = subprocess.check_output(["samtools", "view", tmp_path / "expected.bam"])
    assert text.count(b"\tRX:Z:") >= 5970
    scenario = replace(
        create_copy_scenario(),
        inputs=[[(tmp_path / name).read_bytes()]],
        options=options,
        command=command,
        is_bam=True,
        expected_output=text,
    )
    with (
        run_s3_server(StorageNetwork(shared_pool)) as server,
        create_storage_job(server, tmp_path, scenario, storage) as job,
    ):
        job.input_values *= 2
        for data_path in ("direct", "submitter"):
            job.assert_success(job.start_map(f"--data-path={data_path}"))
