"""Drains and long or repeated faults only delay a job."""

import contextlib
import os
import re
import shutil
import signal
import sys
import time

import pytest
import test_map_sort
from local_pool import BUILD_DIRECTORY, get_guest_path, wait_until
from test_elastic_jobs import create_job, finish_job, occupy_hosts
from test_resident_parents import EXPECTED_OUTPUT, Client, read_output


def read_wait_reason(pool):
    forks = [fork for fork in pool.read_json("forks") if fork["state"] == "queued"]
    return pool.read_json("inspect", forks[0]["fork_id"])["wait_reason"] if forks else ""


def test_draining_host_refuses_only_new_jobs_of_new_parents(create_pool, tmp_path):
    pool = create_pool(4)
    client = Client(pool, tmp_path)
    client.start_ready_parent()
    job = create_job(tmp_path / "job")
    process = job.start_gated_map(pool, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    pool.run_command("drain", "host0", "--no-wait")
    pool.inject_fault("host0", "restart")
    finish_job(job, process)
    assert read_output(client.start_job("--host=host1")) == EXPECTED_OUTPUT
    assert "host0 is draining" in job.run_map(pool, check=False).stderr
    pool.run_command("drain", "host0")


def test_new_job_waits_for_its_draining_clone_hosts(create_pool, tmp_path):
    pool = create_pool(4)
    for host in ("host1", "host2", "host3"):
        pool.run_command("drain", host)
    job = create_job(tmp_path / "job")
    process = job.start_gated_map(pool, "--allow-split-dependence")
    wait_until(lambda: process.poll() is not None or "draining" in read_wait_reason(pool))
    pool.run_command("drain", "host1", "--cancel")
    finish_job(job, process)


def test_draining_host_refuses_a_new_resident_parent(create_pool, tmp_path):
    pool = create_pool(2)
    client = Client(pool, tmp_path)
    pool.run_command("drain", "host0")
    parent = client.start_parent()
    assert parent.stdout.readline() == ""
    assert "host0 is draining" in parent.communicate(timeout=60)[1]
    assert parent.returncode == 1
    pool.run_command("drain", "host0", "--cancel")
    client.start_ready_parent()


def test_drain_waits_for_a_job_that_the_host_submits(create_pool, tmp_path):
    pool = create_pool(4)
    client = Client(pool, tmp_path)
    client.start_ready_parent()
    job, _ = client.start_gated_job("--host=host1", "--clone-hosts=host2,host3")
    drain = pool.start_command("drain", "host1")
    assert "1 served forks" in drain.stderr.readline()
    pool.inject_fault("host1", "isolate")
    wait_until(lambda: pool.read_json("hosts")[1]["state"] == "down")
    time.sleep(1)  # Exceeds the interval at which the command polls.
    pool.inject_fault("host1", "heal")
    assert drain.poll() is None
    (tmp_path / "gate").unlink()
    assert read_output(job) == EXPECTED_OUTPUT
    assert drain.wait(timeout=60) == 0


def test_drain_waits_for_a_job_that_has_lost_its_fork_with_the_lease(create_pool, tmp_path):
    pool = create_pool(4)
    client = Client(pool, tmp_path)
    client.start_ready_parent()
    job, _ = client.start_gated_job("--host=host1", "--clone-hosts=host2,host3")
    job.send_signal(signal.SIGSTOP)  # It cannot fork again.
    pool.inject_fault("host1", "isolate")
    wait_until(lambda: all(fork["state"] != "running" for fork in pool.read_json("forks")))
    pool.inject_fault("host1", "heal")
    wait_until(lambda: pool.read_json("hosts")[1]["state"] != "down")
    pool.inject_fault("host1", "restart")  # The daemon no longer knows the job's task queue.
    drain = pool.start_command("drain", "host1")
    assert "1 served forks" in drain.stderr.readline()
    job.send_signal(signal.SIGCONT)
    (tmp_path / "gate").unlink()
    assert read_output(job) == EXPECTED_OUTPUT
    assert drain.wait(timeout=60) == 0


def test_drain_waits_for_a_job_that_has_not_forked_again_yet(create_pool, tmp_path):
    pool = create_pool(4)
    client = Client(pool, tmp_path)
    client.start_ready_parent()
    job, _ = client.start_gated_job("--host=host1", "--clone-hosts=host2,host3")
    drain = pool.start_command("drain", "host1")
    assert "1 served forks" in drain.stderr.readline()
    job.send_signal(signal.SIGSTOP)
    pool.inject_fault("host1", "restart")
    time.sleep(3)  # Exceeds the interval at which the command polls, and a reconnection.
    job.send_signal(signal.SIGCONT)
    assert drain.poll() is None


def test_drain_does_not_wait_for_the_open_queue_of_a_killed_fork(create_pool):
    pool = create_pool(2)
    guest = pool.start_guest("standalone_queue", "kill")
    pool.run_command("kill", guest.stdout.readline().strip())
    pool.run_command("drain", "host0", timeout_seconds=60)


def test_job_waits_for_its_daemon_until_its_queue_timeout(create_pool, tmp_path):
    pool = create_pool(4)
    job, timed_job = create_job(tmp_path / "job"), create_job(tmp_path / "timed_job")
    process = job.start_gated_map(pool, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    timed_process = timed_job.start_gated_map(
        pool, "--allow-split-dependence", "--queue-timeout-seconds=17"
    )
    timed_job.wait_for_clones_at_gate(timed_process)
    pool.inject_fault("host0", "kill-daemon")
    assert timed_process.wait(timeout=120) == 1
    time.sleep(1)
    pool.inject_fault("host0", "restart")
    finish_job(job, process)


def test_job_outlasts_many_starts_that_time_out(create_pool, tmp_path):
    pool = create_pool(2)
    pool.add_input_rules("host1", "ip protocol udp drop")
    job = create_job(tmp_path)
    job.clone_count = 1
    arguments = job.format_arguments()
    arguments[arguments.index("--fork-timeout-ms=60000")] = "--fork-timeout-ms=2500"
    process = pool.start_command(*arguments, cwd=tmp_path)

    def has_failed_five_starts():
        assert process.poll() is None, process.communicate()
        return pool.read_daemon_log("host0").count("returns to the queue") >= 4

    wait_until(has_failed_five_starts, timeout_seconds=120)
    pool.delete_input_rules("host1")
    assert process.wait(timeout=120) == 0, process.communicate()
    assert job.read_output_lines() == job.run_standalone()


def test_wait_reason_omits_hosts_that_the_job_never_uses(create_pool, tmp_path):
    pool = create_pool(3, settings={"max_clone_count": 1})
    occupy_hosts(pool, 2)
    job = create_job(tmp_path)
    job.clone_count = 1
    job.start_gated_map(pool, "--clone-hosts=host1")
    wait_until(lambda: read_wait_reason(pool))
    time.sleep(1)  # The fork's queue entry follows its record.
    assert "host2" not in read_wait_reason(pool)


def test_sort_outlasts_many_recoveries_in_a_row(create_pool, tmp_path):
    pool = create_pool(2)
    job = test_map_sort.create_job(tmp_path, padding_bytes=1)
    job.clone_count = 1
    # The first and the last task take turns to wait, until the test has erased the other's run.
    names = [job.mates[0][index].split()[0][1:] for index in (0, -1)]
    os.mkfifo(tmp_path / names[1])
    for name in names:
        job.command[-2] = f'$1 == ">{name}" {{ getline x < "{tmp_path / name}" }}' + job.command[-2]
    process = test_map_sort.start_sort(pool, job, "--allow-split-dependence", "--cores=1")

    def open_gate():
        assert process.poll() is None, process.communicate()
        with contextlib.suppress(OSError):
            return os.open(tmp_path / names[1], os.O_WRONLY | os.O_NONBLOCK)

    def erase_frames():
        fd = wait_until(lambda: test_map_sort.open_run_file(pool, names[0]), timeout_seconds=180)
        os.mkfifo(tmp_path / names[0])
        content = os.pread(fd, os.fstat(fd).st_size, 0)
        for frame in re.finditer(re.escape(test_map_sort.ZSTD_MAGIC), content):
            os.pwrite(fd, bytes(len(frame[0])), frame.start())
        os.close(fd)

    for round_index in range(21):
        gate_fd = wait_until(open_gate, timeout_seconds=180 if round_index == 0 else 60)
        (tmp_path / names[1]).unlink()
        if round_index < 20:
            erase_frames()
        os.close(gate_fd)
        names.reverse()
    assert "lost sorted runs 9 times in a row" in test_map_sort.wait_for_exit(process)
    test_map_sort.assert_equals_samtools(job, ["*"])


UNREAD_IMAGE_SCRIPT = """
import flockfork, mmap
with open("index") as file:
    index = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
flockfork.map(abs, [1], clone_count=1, queue_timeout=30)
"""


def test_job_does_not_wait_for_down_hosts_that_are_too_small(create_pool, tmp_path):
    pool = create_pool(2, settings={"memory_limit_mib": 160})
    pool.inject_fault("host1", "kill")
    (tmp_path / "index").write_bytes(b"x" * (200 << 20))
    wait_until(lambda: pool.read_json("hosts")[1]["state"] == "down")
    command = ["run", "--", sys.executable, "-c", UNREAD_IMAGE_SCRIPT]
    assert "can hold the image" in pool.run_command(*command, cwd=tmp_path, check=False).stderr


def test_queued_fork_fails_once_its_image_cannot_be_read(create_pool, tmp_path):
    pool = create_pool(2, settings={"max_clone_count": 1})
    library_path = shutil.copy(BUILD_DIRECTORY / "lib" / "libflockfork.so.0", tmp_path)
    blocker = occupy_hosts(pool, 1)
    time.sleep(3)  # A file with a recent change would be copied during the capture.
    command = ["env", f"LD_PRELOAD={library_path}", get_guest_path("standalone_queue"), "queued"]
    parent = pool.start_command("run", "--", *command)
    assert parent.stdout.readline() == "queued\n"
    with open(library_path, "a") as library:
        library.write("x")
    blocker.communicate()
    assert library_path in parent.communicate(timeout=120)[0]


@pytest.mark.parametrize("gated_index", [0, 1], ids=["reader_first", "writer_first"])
def test_piped_jobs_share_one_host(create_pool, tmp_path, gated_index):
    pool = create_pool(2, settings={"max_clone_count": 1})
    text = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(8000))
    (tmp_path / "reads").write_text(text)
    # Until the split check of sed has run, the reader takes only a sample from its pipe.
    commands = [["sed", "-n", "p", "{}"]] * 2
    script = "until [ -e gate ]; do sleep 0.1; done; sed -n p $0"
    commands[gated_index] = ["sh", "-c", script, "{}"]
    options = ["map", "--clones=1", "--fork-timeout-ms=60000"]
    writer = pool.start_command(
        *options, "--input=reads", "--output=-", "--", *commands[0], cwd=tmp_path
    )
    wait_until(lambda: pool.read_json("jobs"))
    arguments = [*options, "--input=-", "--output=copy", "--", *commands[1]]
    reader = pool.start_command(*arguments, cwd=tmp_path, stdin=writer.stdout)
    # The job without a gate takes the host by then, unless it waits for its input.
    deadline = time.monotonic() + 3
    wait_until(lambda: pool.read_json("forks") or time.monotonic() > deadline)
    (tmp_path / "gate").touch()
    assert (reader.wait(90), writer.wait(90)) == (0, 0)
    assert (tmp_path / "copy").read_text() == text
