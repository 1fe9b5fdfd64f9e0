"""State programs whose threads would take minutes under the emulator."""

from local_pool import BUILD_DIRECTORY


def test_threads_fault_while_others_exit(shared_pool, tmp_path):
    program = BUILD_DIRECTORY / "tests" / "state" / "exiting_threads"
    shared_pool.run_command("run", "--", program, cwd=tmp_path)


def test_writer_that_finishes_before_its_stop_keeps_running(shared_pool, tmp_path):
    program = BUILD_DIRECTORY / "tests" / "state" / "finished_transfer_in_parent"
    shared_pool.run_command("run", "--", program, cwd=tmp_path)
