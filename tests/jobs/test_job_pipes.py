"""Jobs that read pipes, on a pool with one host for clones."""

import os
import subprocess
import time

import pytest
from local_pool import wait_until
from map_jobs import get_aligner_command


@pytest.mark.parametrize(
    ("first_job", "has_resident_writer"), [("reader", False), ("writer", False), ("reader", True)]
)
def test_merged_file_can_be_the_fifo_of_another_job(
    create_pool, index_directory, tmp_path, first_job, has_resident_writer
):
    pool = create_pool(2, settings={"max_clone_count": 1})
    text = "".join(f"@read{index}\n{'N' * 1000}\n+\n{'I' * 1000}\n" for index in range(4000))
    (tmp_path / "reads.fq").write_text(text)
    os.mkfifo(tmp_path / "lane=1.fq")
    aligner = [*get_aligner_command("bowtie2", index_directory), "--un", "lane=1.fq"]
    arguments = {
        "writer": ["--input=reads.fq", "--output=output.sam", "--", *aligner],
        # Until the split check of sed has run, this job takes only a sample from its FIFO.
        "reader": ["--input=lane=1.fq", "--output=copy.fq", "--", "sed", "-n", "p", "{}"],
    }
    if has_resident_writer:  # The FIFO is then not among the arguments of its job.
        parent = pool.start_command("serve", "aligner", "--", *aligner, cwd=tmp_path)
        assert parent.stdout.readline() == "ready\n"
        arguments["writer"][2:] = ["--parent=aligner"]

    def start_job(name):
        options = ("--clones=1", "--fork-timeout-ms=60000", *arguments.pop(name))
        return pool.start_command("map", *options, cwd=tmp_path)

    processes = [start_job(first_job)]
    wait_until(lambda: [row["state"] for row in pool.read_json("jobs")] == ["running"])
    processes.append(start_job(*arguments))
    assert [process.wait(90) for process in processes] == [0, 0]
    is_copy_complete = (tmp_path / "copy.fq").read_text() == text
    assert is_copy_complete


def test_piped_job_keeps_its_host_beside_an_unrelated_job(create_pool, tmp_path):
    pool = create_pool(2, settings={"max_clone_count": 1})
    text = "".join(f">read{index}\n{'ACGT' * 250}\n" for index in range(2000))
    (tmp_path / "reads").write_text(text)

    def start_copy(*names, **streams):
        options = ("--clones=1", "--fork-timeout-ms=60000", *names, "--", "sed", "-n", "p", "{}")
        return pool.start_command("map", *options, cwd=tmp_path, **streams)

    piped_job = start_copy("--input=-", "--output=copy", stdin=subprocess.PIPE)
    piped_job.stdin.write(text)
    piped_job.stdin.flush()
    wait_until(lambda: [row["state"] for row in pool.read_json("jobs")] == ["running"])
    other_job = start_copy("--input=reads", "--output=-")  # Its unread output would keep a host.
    wait_until(lambda: len(pool.read_json("forks")) == 2)
    time.sleep(7)  # The first job looks for a waiting writer every 3 s.
    piped_job.communicate(text, timeout=90)
    assert piped_job.returncode == 0 and (tmp_path / "copy").read_text() == 2 * text
    assert other_job.communicate(timeout=90)[0] == text
