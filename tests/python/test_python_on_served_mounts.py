"""Repeats tests of the package on a pool whose hosts share no file system with the parent."""

import pytest
from test_python_package import (  # noqa: F401
    run_python,
    run_script,
    test_clones_reseed_and_run_hooks,
    test_crash_is_reported_after_the_items_before_it,
    test_hints_take_numpy_arrays,
    test_imap_yields_all_values_before_a_failed_item,
    test_map_keeps_order_and_inherits_unpicklable_state,
    test_map_raises_the_exception_of_the_first_failed_item,
    test_mappy_example_equals_one_process,
    test_messages_barrier_and_results,
    test_result_file_is_committed_from_its_position_and_only_once,
    test_threaded_clones_keep_their_threads_and_reseed_generators,
)


@pytest.fixture(scope="module")
def shared_pool(create_module_pool):
    return create_module_pool(5, settings={"files.serve_all_mounts": True})
