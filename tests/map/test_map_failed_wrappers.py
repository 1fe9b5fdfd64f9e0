"""The results of a job that fails after its wrapper script has changed the input."""

import os
import subprocess

import pytest
from local_pool import wait_until
from map_jobs import MapJob, generate_reads, get_aligner_command

READ = ">read\nACGT\n"
SAM_PROGRAM = r'sed -n "s/^>\(.*\)/\1\t4\t*\t0\t0\t*\t*\t0\t0\t*\t*/p" "$1"'


def start_wrapper(pool, directory, script, *options, output="out", **popen_options):
    (directory / "reads.fa").write_text(READ)
    arguments = ["--clones=1", "--allow-split-dependence", "--input=reads.fa", *options]
    command = ["sh", "-ec", script, "sh", "{}"]
    return pool.start_command(
        "map", *arguments, f"--output={output}", "--", *command, cwd=directory, **popen_options
    )


def wait_for_failure(process):
    _, stderr = process.communicate(timeout=180)
    assert process.returncode != 0, stderr
    return stderr


@pytest.mark.parametrize(
    "statement",
    [
        ": >reads.fa; false",
        "touch -r reads.fa old; printf XXXX 1<>reads.fa; touch -r old reads.fa; rm old; false",
        "shred -u reads.fa; kill $PPID; sleep 600",
        ": >reads.fa; kill -KILL $PPID; sleep 600",
    ],
    ids=["truncation", "old_time", "sigterm", "sigkill"],
)
def test_output_is_kept_beside_earlier_files(shared_pool, tmp_path, statement):
    for name in ("out", "out.failed"):
        (tmp_path / name).write_text("earlier")
    (tmp_path / "out").chmod(0o600)
    stderr = wait_for_failure(start_wrapper(shared_pool, tmp_path, f'cat "$1"; {statement}'))
    expected_contents = {"out": "earlier", "out.failed": "earlier", "out.failed.2": READ}
    wait_until(lambda: set(os.listdir(tmp_path)) - {"reads.fa"} == set(expected_contents))
    assert {name: (tmp_path / name).read_text() for name in expected_contents} == expected_contents
    assert (tmp_path / "out.failed.2").stat().st_mode & 0o777 == 0o600
    assert "-KILL" in statement or f"is kept as {tmp_path}/out.failed.2" in stderr


@pytest.mark.parametrize("statement", ["false", "kill -KILL $PPID; sleep 600"])
def test_nothing_is_kept_if_the_input_is_unchanged(shared_pool, tmp_path, statement):
    wait_for_failure(start_wrapper(shared_pool, tmp_path, f'cat "$1"; {statement}'))
    wait_until(lambda: os.listdir(tmp_path) == ["reads.fa"])


def test_successful_job_keeps_only_its_output(shared_pool, tmp_path):
    process = start_wrapper(shared_pool, tmp_path, f"{SAM_PROGRAM}; rm reads.fa", output="out.bam")
    assert process.wait(180) == 0, process.communicate()
    assert os.listdir(tmp_path) == ["out.bam"] and (tmp_path / "out.bam").stat().st_nlink == 1
    subprocess.run(["samtools", "quickcheck", "-u", tmp_path / "out.bam"], check=True)


@pytest.mark.parametrize("options", [[], ["--sort"]])
def test_bam_file_is_complete_after_a_failed_commit_or_script(shared_pool, tmp_path, options):
    script = f"{SAM_PROGRAM}; : >reads.fa; {'false' if options else 'mkdir out.bam'}"
    wait_for_failure(start_wrapper(shared_pool, tmp_path, script, *options, output="out.bam"))
    path = tmp_path / "out.bam.failed"
    subprocess.run(["samtools", "quickcheck", "-u", path], check=True)
    assert subprocess.check_output(["samtools", "view", path], text=True).startswith("read\t4\t")


def test_collected_files_are_kept(shared_pool, tmp_path):
    script = """perl -e 'open($file, ">", "copy") if $text = join("", <>); print $file $text' "$1"
        : >reads.fa; false"""
    wait_for_failure(start_wrapper(shared_pool, tmp_path, script, "--collect-directory=parts"))
    assert os.listdir(tmp_path / "parts") == ["files.failed"]
    assert (tmp_path / "parts/files.failed/000000/copy").read_text() == READ


def test_merged_files_are_kept_and_earlier_ones_return(shared_pool, tmp_path, index_directory):
    command = get_aligner_command("STAR", index_directory)
    wrapper = ["sh", "-c", '"$@"; cp Log.final.out expected; : >reads1; false', "sh"]
    job = MapJob(tmp_path, wrapper + command, generate_reads()[:1])
    (tmp_path / "Log.final.out").write_text("earlier")
    assert job.run_map(shared_pool, check=False).returncode == 1
    assert (tmp_path / "Log.final.out").read_text() == "earlier"
    kept_path = tmp_path / "Log.final.out.failed"
    assert kept_path.read_text() == (tmp_path / "expected").read_text() != "earlier"
    assert kept_path.stat().st_nlink == 1


def test_output_outlasts_the_loss_of_the_submitting_host(create_pool, tmp_path):
    pool = create_pool(2)
    (tmp_path / "reads.fa").write_text(READ)
    arguments = "map --clones=1 --allow-split-dependence --input=reads.fa --output=out --".split()
    command = ["sh", "-ec", 'cat "$1"; : >reads.fa; sleep 600', "sh", "{}"]
    process = pool.start_command(
        "local", "exec", "host0", "--", pool.flockfork_path, *arguments, *command, cwd=tmp_path
    )
    wait_until(lambda: (tmp_path / "reads.fa").stat().st_size == 0, timeout_seconds=180)
    pool.inject_fault("host0", "kill")
    wait_for_failure(process)
    wait_until(lambda: not list(tmp_path.glob(".flockfork-map-*")), timeout_seconds=180)
    paths = [*tmp_path.glob(".flockfork-output-*/out"), *tmp_path.glob("out.failed")]
    assert [path.read_text() for path in paths] == [READ]
