"""Runs the state programs on a pool. Each verifies one kind of state in its parent and clones."""

import ctypes
import errno
import os
import re
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY

pytestmark = pytest.mark.emulated

IS_EMULATED = "FLOCKFORK_EMULATED" in os.environ
# Only the clone's own faults fetch pages.
ON_DEMAND_SETTINGS = {"standby": False, "transport.prefetch": False, "cache.enabled": False}
PROGRAMS_WITH_OWN_TEST = {
    "changed_files",
    "changing_threads",
    "collapsed_memory",
    "discarded_shared_memory",
    "exiting_threads",
    "image_advice",
    "interrupted_untimed_wait",
    "file_growth",
    "finished_transfer_in_parent",
    "fork_beside_discard",
    "fork_beside_mremap",
    "fork_handlers",
    "hugetlb_memory",
    "mapped_writers",
    "moved_shared_memory",
    "nested_reverted_page",
    "paged_shared_memory",
    "random_generators",
    "refused_state",
    "remote_files",
    "reopened_file",
    "shrinking_move",
    "sparse_table",
    "standard_streams",
    "stopped_daemon",
    "swapped_memory",
    "unfetched_futex",
}
PROGRAM_NAMES = sorted(
    path.stem for path in Path(__file__).parent.rglob("*.c") if path.parent.name != "libraries"
)

EXPECTED_REFUSALS = {
    "output_file": r"descriptor 3 \(/.*/output\) is open for writing, .*; close it before ff_fork",
    "output_mapping": r"the mapping at 0x\w+ \(/.*/output\) is shared and writable",
    "external_pipe": r"descriptor 4 \(pipe:\[\d+\]\) is a pipe to another process",
    "socket": r"descriptor 3 \(socket:\[\d+\]\) is a socket that leads out of the process",
    "unread_datagram": r"descriptor 4 \(socket:\[\d+\]\) has unread datagrams",
    "empty_datagram": r"descriptor 4 \(socket:\[\d+\]\) has unread datagrams",
    "private_proc_file": r"descriptor 3 \(/proc/\d+/io\) is a kind of file that cannot be forked",
    "deleted_directory": r"descriptor 3 \(.*\) is a deleted directory",
    "asynchronous_pipe": r"descriptor 3 \(pipe:\[\d+\]\) has O_ASYNC",
    "exited_main_thread": r"the main thread has exited",
    "inotify": r"descriptor 3 \(anon_inode:inotify\) is a kind of file that cannot be forked",
    "terminal": r"descriptor 3 \(/dev/.*ptmx\) is a device",
    "stale_epoll_target": r"\(anon_inode:\[eventpoll\]\) watches a file that is no longer desc",
    "external_pager": r"the mapping at 0x\w+ \(anonymous\) is registered with a userfaultfd",
    "external_pager_without_fork_events": r"is registered with a userfaultfd",
    "external_pager_of_shared_memory": r"is registered with a userfaultfd",
    "external_pager_of_inaccessible_memory": r"is registered with a userfaultfd",
    "external_pager_with_racing_thread": r"is registered with a userfaultfd",
    "many_descriptors": r"the process has \d+ descriptors up to number \d+; the limits are 4096",
    "many_mappings": r"the process has \d+ mappings, and the limit is 60000",
    "many_threads": r"the process has 4098 threads, and the limit is 4096",
    "seccomp_supervisor": r"thread \d+ has a seccomp filter that can notify a supervisor",
    "landlock": r"the process has Landlock rules",
    "privileged_landlock": r"the process has Landlock rules",
    "filtered_landlock": r"the process has Landlock rules",
    "landlock_thread": r"thread \d+ has Landlock rules",
    "privileged_landlock_thread": r"thread \d+ has Landlock rules",
    "landlock_thread_forged_success": r"thread \d+ may have Landlock rules",
    "landlock_thread_forged_error": r"thread \d+ may have Landlock rules",
    "landlock_thread_not_dumpable": r"thread \d+ has Landlock rules",
    "chroot": r"the process has changed its root directory to /.* with chroot; use a container",
    "saved_user_id": r"thread \d+ has a user or group ID other than uid=54321",
}


def read_logs(pool, fork_ids):
    return "".join(pool.run_command("logs", fork_id, check=False).stdout for fork_id in fork_ids)


def run_program(pool, directory, name, *arguments):
    """Returns the program's standard output, in which it lists its forks."""
    program = BUILD_DIRECTORY / "tests" / "state" / name
    result = pool.run_command("run", "--", program, *arguments, check=False, cwd=directory)
    assert result.returncode == 0, result.stderr + read_logs(pool, result.stdout.split())
    return result.stdout


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.emulated_long) if name == "sparse_memory" else name
        for name in sorted(set(PROGRAM_NAMES) - PROGRAMS_WITH_OWN_TEST)
    ],
)
def test_state_survives_the_fork(shared_pool, tmp_path, name):
    run_program(shared_pool, tmp_path, name)


@pytest.mark.parametrize(
    "generator, thread_count",
    [(name, 1) for name in ("openssl", "getpid", "atfork", "wipeonfork", "vdso")]
    + [(name, 2) for name in ("openssl", "wipeonfork", "vdso")],
)
def test_fork_safe_generator_never_repeats(shared_pool, tmp_path, generator, thread_count):
    run_program(shared_pool, tmp_path, "random_generators", generator, thread_count)
    tokens = (tmp_path / "tokens").read_text().split()
    # The parent writes 2 tokens, and each of 4 clone IDs 10 with its attempts and descendants.
    assert len(set(tokens)) == len(tokens) == 42


def test_fork_handlers_run_or_are_logged(shared_pool, tmp_path):
    *single_ids, threaded_id = run_program(shared_pool, tmp_path, "fork_handlers").split()
    assert "skipped" not in read_logs(shared_pool, single_ids)
    log = read_logs(shared_pool, [threaded_id])
    assert re.search(r"skipped a pthread_atfork handler of \S*/fork_handlers,", log)


def test_signal_ends_an_untimed_wait_whose_code_is_not_fetched(create_pool, tmp_path):
    settings = {"transport.startup_push": False, "cache.enabled": False}
    pool = create_pool(3, settings=settings, **({} if IS_EMULATED else {"link_mbit": 5}))
    for _ in range(1 if IS_EMULATED else 4):
        run_program(pool, tmp_path, "interrupted_untimed_wait")


@pytest.mark.emulated_parallel
def test_threads_start_and_exit_during_the_fork(shared_pool, tmp_path):
    run_program(shared_pool, tmp_path, "changing_threads")


def test_standard_streams_and_their_duplicates_go_to_the_log(shared_pool, tmp_path):
    fork_id = run_program(shared_pool, tmp_path, "standard_streams").strip()
    log = shared_pool.run_command("logs", fork_id, 1).stdout
    assert "output\noutput copy\nerror\nerror copy\n" in log


@pytest.mark.parametrize("access", ["mapped", "served"])
def test_file_that_changes_after_the_fork_is_never_read(create_pool, tmp_path, access):
    pool = create_pool(3, settings={"source_timeout_seconds": 2})
    run_program(pool, tmp_path, "changed_files", access)


@pytest.mark.parametrize(
    "file_system, writer_start, access, expected_outcomes",
    [
        ("disk", "before", "served", {"old"}),
        ("tmpfs", "never", "served", {"old"}),
        ("tmpfs", "after", "served", {"failed"}),
        ("tmpfs", "after", "mapped", {"old", "failed"}),
        ("overlay", "before", "served", {"old", "failed"}),
    ],
)
def test_write_through_a_shared_mapping_is_never_read(
    create_pool, tmp_path, file_system, writer_start, access, expected_outcomes
):
    pool = create_pool(2, settings={"source_timeout_seconds": 2, "standby": False})
    output = run_program(pool, tmp_path, "mapped_writers", file_system, writer_start, access)
    assert output.split()[-1] in expected_outcomes


@pytest.mark.parametrize("case", EXPECTED_REFUSALS)
def test_unsupported_state_is_refused_by_name(shared_pool, tmp_path, case):
    message = run_program(shared_pool, tmp_path, "refused_state", case)
    assert re.search(EXPECTED_REFUSALS[case], message), message


@pytest.mark.parametrize("caller", ["clone", "descendant"])
@pytest.mark.parametrize("case", ["external_pager", "external_pager_without_fork_events"])
def test_external_pager_is_refused_in_a_nested_fork(shared_pool, tmp_path, case, caller):
    fork_ids = run_program(shared_pool, tmp_path, "refused_state", case, caller).split()
    assert re.search(EXPECTED_REFUSALS[case], read_logs(shared_pool, fork_ids))


@pytest.mark.parametrize(
    "case, expected_reason",
    [
        ("clone", "extended a file mapping"),
        ("nested_fork", "extended a file mapping"),
        ("scratch", "extended a file mapping"),
        ("past_end", "extended a file mapping"),
        ("sparse_shared_memory", "signal 7"),
    ],
)
def test_file_bytes_outside_the_image_are_never_zeros(shared_pool, tmp_path, case, expected_reason):
    assert expected_reason in run_program(shared_pool, tmp_path, "file_growth", case)


@pytest.mark.parametrize("variant", ["clone", "child", "forking"])
def test_realloc_loop_beside_another_thread_is_not_ambiguous(create_pool, variant):
    pool = create_pool(2, settings=ON_DEMAND_SETTINGS)
    pool.run_guest("concurrent_realloc", 1, "reserve", "running", variant)


def deny_mseal():
    """Makes the calling thread and its descendants see a kernel before Linux 6.10."""
    load_word, jump_if_equal, return_value, sys_mseal = 0x20, 0x15, 0x06, 462
    seccomp_ret_errno, seccomp_ret_allow, pr_set_seccomp, filter_mode = 0x50000, 0x7FFF0000, 22, 2
    instructions = [
        (load_word, 0, 0, 0),
        (jump_if_equal, 0, 1, sys_mseal),
        (return_value, 0, 0, seccomp_ret_errno | errno.ENOSYS),
        (return_value, 0, 0, seccomp_ret_allow),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(pr_set_seccomp, filter_mode, program) == 0


def test_reference_ring_is_protected_without_mseal(create_pool, tmp_path):
    with ThreadPoolExecutor(1, initializer=deny_mseal) as executor:
        run_program(executor.submit(create_pool, 4).result(), tmp_path, "sealed_pages")


def test_shrinking_move_keeps_the_neighbors_of_its_destination(create_pool, tmp_path):
    pool = create_pool(2, settings=ON_DEMAND_SETTINGS)
    for caller in ("clone", "thread", "orphan"):
        run_program(pool, tmp_path, "shrinking_move", caller)


def test_collapse_into_huge_pages_keeps_unfetched_pages(create_pool, tmp_path):
    pool = create_pool(2, settings=ON_DEMAND_SETTINGS)
    for name in ("collapsed_memory", "moved_shared_memory"):
        run_program(pool, tmp_path, name)


@pytest.mark.parametrize("writer", ["parent", "clone"])
def test_discard_never_restores_a_private_write_to_a_file(shared_pool, tmp_path, writer):
    run_program(shared_pool, tmp_path, "nested_reverted_page", writer)


def test_discard_fetches_no_shared_memory(create_pool, tmp_path):
    pool = create_pool(2, settings=ON_DEMAND_SETTINGS)
    fork_id = run_program(pool, tmp_path, "discarded_shared_memory").strip()
    status_text = pool.run_command("inspect", fork_id, "--json").stdout
    byte_counts = re.findall(r'"received_bytes": ?"?(\d+)', status_text)
    assert 0 < max(map(int, byte_counts)) < 16 << 20


def test_futex_operation_waits_for_its_page(create_pool, tmp_path):
    run_program(create_pool(3, settings=ON_DEMAND_SETTINGS), tmp_path, "unfetched_futex")


def test_external_pager_is_refused_for_the_calling_thread(shared_pool, tmp_path):
    case = "external_pager_without_fork_events"
    message = run_program(shared_pool, tmp_path, "refused_state", case, "calling_thread")
    assert re.search(EXPECTED_REFUSALS[case], message), message


def test_file_of_a_thread_is_refused_for_the_calling_thread(shared_pool, tmp_path):
    message = run_program(shared_pool, tmp_path, "refused_state", "thread_file", "calling_thread")
    assert re.search(r"/task/\d+/stat\) is a kind of file that cannot be forked", message)


def test_child_never_reads_zeros_after_a_concurrent_move(shared_pool, tmp_path):
    reason = run_program(shared_pool, tmp_path, "fork_beside_mremap").strip()
    assert reason == "" or "remapped address" in reason


@pytest.mark.parametrize("call", ["madvise", "munmap"])
def test_child_never_reads_zeros_after_an_overtaking_event(shared_pool, tmp_path, call):
    reason = run_program(shared_pool, tmp_path, "fork_beside_discard", call).strip()
    assert reason == "" or "while another called fork(2)" in reason


@pytest.mark.parametrize("report", ["result", "message", "exit", "late_output"])
def test_later_write_to_a_reopened_file_never_counts(shared_pool, tmp_path, report):
    reason = run_program(shared_pool, tmp_path, "reopened_file", report).strip()
    assert reason == "" or re.search(r"/input, .* changed after the fork", reason)


def test_sparse_table_fits_a_host_that_has_room_for_its_touched_pages(create_pool, tmp_path):
    pool = create_pool(3, settings={**ON_DEMAND_SETTINGS, "memory_limit_mib": 512})
    run_program(pool, tmp_path, "sparse_table")


def test_advice_on_the_image_has_anonymous_semantics(shared_pool, tmp_path):
    run_program(shared_pool, tmp_path, "image_advice")


def test_paged_shared_memory_stays_shared(shared_pool, tmp_path):
    alias_fork_id = run_program(shared_pool, tmp_path, "paged_shared_memory").split()[-1]
    assert "corrupt" not in read_logs(shared_pool, [alias_fork_id])


def test_write_that_a_remote_file_system_hides_is_never_read(create_pool, tmp_path):
    pool = create_pool(3, settings={"standby": False})
    run_program(pool, tmp_path, "remote_files", "hidden_write")
    (tmp_path / "mount").rmdir()
    run_program(pool, tmp_path, "remote_files", "open_file")


def test_fuse_mount_of_a_user_namespace_is_copied(shared_pool, tmp_path):
    run_program(shared_pool, tmp_path, "remote_files", "user_namespace")


def test_write_without_a_timestamp_reaches_a_clone_as_it_does_a_child(create_pool, tmp_path):
    pool = create_pool(3, settings=ON_DEMAND_SETTINGS)
    run_program(pool, tmp_path, "remote_files", "large_file")


def test_unlinked_remote_file_is_still_served(create_pool, tmp_path):
    pool = create_pool(2, settings=ON_DEMAND_SETTINGS)
    run_program(pool, tmp_path, "remote_files", "unlinked_file")


@pytest.mark.parametrize("case", ["stalled_server", "stalled_mutex"])
def test_stalled_file_server_fails_the_fork(shared_pool, tmp_path, case):
    run_program(shared_pool, tmp_path, "remote_files", case)
    run_program(shared_pool, tmp_path, "second_fork")


@pytest.mark.parametrize("threads", ["all_threads", "calling_thread"])
def test_parent_continues_while_its_daemon_is_stopped(create_pool, tmp_path, threads):
    pool = create_pool(2, settings=ON_DEMAND_SETTINGS)
    daemon_pids = {row["host"]: row["pid"] for row in pool.read_json("local", "status")}
    run_program(pool, tmp_path, "stopped_daemon", daemon_pids["host0"], threads)


@pytest.mark.emulated_only
def test_swapped_pages_are_not_zero_pages(create_pool, tmp_path):
    pool = create_pool(4, settings={"cache.enabled": False})
    output = run_program(pool, tmp_path, "swapped_memory")
    assert re.search(r"swapped pages: [1-9]\d* [1-9]", output), output


@pytest.mark.emulated_only
def test_hugetlb_memory_is_copied_or_refused_without_free_huge_pages(shared_pool, tmp_path):
    run_program(shared_pool, tmp_path, "hugetlb_memory")
