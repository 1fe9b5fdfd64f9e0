"""Repeats tests of `flockfork map` on a pool whose hosts share no file system with the parent."""

import pytest
from test_map_collection import (  # noqa: F401
    test_deleted_file_of_an_earlier_run_is_not_continued,
    test_earlier_output_that_a_task_renames_becomes_stale,
    test_file_that_a_task_renames_and_restores_stays,
    test_files_of_each_task_are_collected,
    test_only_files_without_merger_are_collected,
    test_replaced_files_of_an_earlier_run_are_renamed,
    test_resident_parent_with_file_open_at_fork_point,
    test_temporary_files_that_a_task_leaves_are_collected,
)
from test_map_file_output import (  # noqa: F401
    test_child_processes_can_write_temporary_files_devices_and_logs,
    test_file_of_any_process_of_a_clone_fails_job,
    test_private_directory_with_fixed_name_is_not_temporary,
)
from test_map_side_effects import (  # noqa: F401
    star_command,
    test_earlier_log_files_are_renamed_before_the_wrapper_continues,
    test_merged_star_files_replace_earlier_ones,
    test_resident_star_leaves_no_stale_files,
    test_temporary_files_of_the_parent_are_removed_after_the_last_clone,
)
from test_map_sort import test_aligner_output_equals_samtools_sort  # noqa: F401
from test_map_tasks import (  # noqa: F401
    test_deletion_by_child_of_task_waits_for_the_end_of_the_job,
    test_task_can_delete_its_link_to_an_older_file,
)


@pytest.fixture(scope="module")
def shared_pool(create_module_pool):
    return create_module_pool(5, settings={"files.serve_all_mounts": True})
