"""Repeats tests of containers on a pool whose hosts share no file system with the parent."""

import tempfile
from pathlib import Path

import pytest
from containers import Site
from test_containers import (  # noqa: F401
    container_prefix,
    expected_records,
    image_directory,
    reads_path,
    test_apptainer_image_file,
    test_clone_reads_the_tmpfs_of_its_container,
    test_map_command_inside_a_container,
    test_map_runs_an_aligner_in_a_container,
    test_merged_report_of_a_database_that_only_the_container_has,
    test_python_map,
    test_task_processes_are_confined,
)


@pytest.fixture(scope="session")
def site(run_pool):
    with run_pool(5, settings={"files.serve_all_mounts": True}) as pool:
        with tempfile.TemporaryDirectory(prefix="flockfork-site-", dir="/tmp") as directory:
            yield Site(pool, Path(directory))
