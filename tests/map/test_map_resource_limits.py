"""`flockfork map` under the limits of its caller's shell, with many lanes, and on a full disk."""

import random
import re
import subprocess
import sys
from pathlib import Path

import pytest
from local_pool import wait_until
from map_jobs import MapJob, generate_reads, get_aligner_command

MATES = generate_reads()
READS = MATES[:1]

# Like a network file system with write-behind, it accepts writes and reports their failure later.
FULL_FILE_SYSTEM = """
import errno, stat, sys
import fusepy
class FileSystem(fusepy.Operations):
    def getattr(self, path, handle=None):
        return {"st_mode": (stat.S_IFDIR if path == "/" else stat.S_IFREG) | 0o755}
    def truncate(self, path, length, handle=None):
        return 0
    def write(self, path, data, offset, handle):
        return len(data)
    def fsync(self, path, is_data_only, handle):
        raise fusepy.FuseOSError(errno.ENOSPC)
fusepy.FUSE(FileSystem(), sys.argv[1], foreground=True)
"""


def run_map_in_shell(pool, job, script, output_name="output"):
    """`script` gets the command as its arguments."""
    arguments = [word for word in job.format_arguments() if word != "--output=output"]
    arguments.insert(1, f"--output={output_name}")
    return job.run_wrapper(pool, "bash", "-c", script, "bash", pool.flockfork_path, *arguments)


def test_finished_bam_lanes_release_their_descriptors(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], (READS[0][:2],))
    subprocess.run("samtools import -0 reads1 -o reads.bam".split(), cwd=tmp_path, check=True)
    job.input_names = [",".join(["reads.bam"] * 100)]
    result = run_map_in_shell(shared_pool, job, 'ulimit -n 450; "$@"')
    assert result.returncode == 0, result.stderr
    assert len(job.read_output_lines()) == 100 * 2 * 4


def test_decoded_lane_stays_within_the_file_size_limit(shared_pool, tmp_path):
    generator = random.Random(1)
    text = "".join(f">{generator.randbytes(500).hex()}\nACGT\n" for _ in range(8000))
    job = MapJob(tmp_path, ["cat", "{}"], ([],))
    subprocess.run(["zstd", "-fo", tmp_path / "reads1"], input=text.encode(), check=True)
    result = run_map_in_shell(shared_pool, job, 'ulimit -f 2000; "$@"', output_name="-")
    assert result.returncode == 0, result.stderr
    assert result.stdout == text


def test_output_beyond_the_file_size_limit_is_an_error(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    result = run_map_in_shell(shared_pool, job, 'ulimit -f 100; "$@" >copy', output_name="-")
    assert result.returncode == 1 and "File too large" in result.stderr, result.stderr


def test_stack_limit_does_not_exhaust_the_address_space(shared_pool, index_directory, tmp_path):
    job = MapJob(tmp_path, get_aligner_command("minimap2", index_directory, True), MATES)
    result = run_map_in_shell(shared_pool, job, 'ulimit -S -v 8000000 -s 1000000; "$@"')
    assert result.returncode == 0, result.stderr
    job.assert_tasks_equal_standalone_runs()


@pytest.mark.parametrize("directory_name, max_call_count", [("", 50), ("lanes/", 3)])
def test_lane_needs_few_lookups(shared_pool, tmp_path, directory_name, max_call_count):
    lane_count = 400
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    job.input_names = [",".join(f"{directory_name}{index:05}" for index in range(lane_count))]
    # The lanes are missing, so the job ends after it has split the list a few times.
    script = 'strace --trace=access --output=calls --string-limit=0 "$@"'
    assert "cannot open input" in run_map_in_shell(shared_pool, job, script).stderr
    paths = re.findall(r'access\("(.*)"', (tmp_path / "calls").read_text())
    assert lane_count <= len({path for path in paths if "," in path}) + 1
    assert len(set(paths)) <= max_call_count * lane_count


@pytest.mark.parametrize("output_name", ["-", "/dev/stdout"])
def test_delayed_write_error_of_a_redirected_output_fails_the_job(
    shared_pool, tmp_path, output_name
):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    (tmp_path / "mount").mkdir()
    command = ["unshare", "--mount", sys.executable, "-c", FULL_FILE_SYSTEM, tmp_path / "mount"]
    with subprocess.Popen(command) as server:
        try:
            path = Path(f"/proc/{server.pid}/root{tmp_path}/mount/output")
            wait_until(path.exists)
            result = run_map_in_shell(shared_pool, job, f'"$@" >{path}', output_name)
        finally:
            server.kill()
    assert result.returncode == 1 and "No space left on device" in result.stderr, result.stderr
