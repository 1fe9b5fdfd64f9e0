"""Runtimes, wrappers and resource limits under which `map` equals a plain run."""

import subprocess
import sys

import pytest
from map_jobs import MapJob, generate_reads

READS = generate_reads()[:1]


def test_wrapper_assigns_ld_preload(shared_pool, tmp_path):
    script = 'export LD_PRELOAD=libjemalloc.so.2; grep -q jemalloc /proc/self/maps && cat "$0"'
    job = MapJob(tmp_path, ["bash", "-c", script, "{}"], READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS[0])


@pytest.mark.xfail(raises=FileNotFoundError, strict=True, reason="see docs/known-issues.md")
@pytest.mark.parametrize(
    "script",
    [
        'unset LD_PRELOAD; cat "$0"',
        'env -i /bin/cat "$0"',
        f"""{sys.executable} -c 'import os; os.putenv("LD_PRELOAD", ""); os.system("cat '$0'")'""",
    ],
    ids=["unset", "cleared", "system"],
)
def test_wrapper_removes_the_shim(shared_pool, tmp_path, script):
    job = MapJob(tmp_path, ["bash", "-c", script, "{}"], READS)
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 0 or "a wrapper must keep LD_PRELOAD" in result.stderr
    assert job.output_path.read_text() == "".join(READS[0])


def test_large_stack_limit_with_address_space_limit(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], READS)
    command_path = shared_pool.run_command("--version").args[0]
    limits = ["prlimit", f"--stack={2 << 30}:", f"--as={8 << 30}:"]
    result = job.run_wrapper(shared_pool, *limits, command_path, *job.format_arguments())
    assert result.returncode == 0, result.stderr
    assert job.output_path.read_text() == "".join(READS[0])


def test_jvm_with_default_options(shared_pool, tmp_path):
    program = ["java", "-jar", "/usr/share/java/trimmomatic.jar", "SE", "-phred33"]
    arguments = ["/dev/stdout", "CROP:80"]
    job = MapJob(tmp_path, [*program, "{}", *arguments], READS)
    job.run_map(shared_pool)
    input_path = tmp_path / "reads.fq"
    input_path.write_text("".join(READS[0]))
    expected = subprocess.check_output([*program, input_path, *arguments], text=True)
    assert job.output_path.read_text() == expected


@pytest.mark.parametrize(
    "expression",
    [
        "(file.seek(0, os.SEEK_END), file.seek(0), file.read())[-1]",
        "(file.read(), file.seek(0), file.read())[-1]",
        "mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)",
        "mmap.mmap(file.fileno(), os.path.getsize(file.name), prot=mmap.PROT_READ)",
        "os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)",
    ],
)
def test_program_seeks_in_its_input_or_maps_it(shared_pool, tmp_path, expression):
    script = f"import mmap, os, sys; file = open(sys.argv[1], 'rb'); os.write(1, {expression})"
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], READS)
    job.run_map(shared_pool)
    assert job.read_task_record_counts() and job.read_output_lines() == job.run_standalone()


def test_program_that_only_opens_its_input_fails(shared_pool, tmp_path):
    job = MapJob(tmp_path, [sys.executable, "-c", "import sys; open(sys.argv[1])", "{}"], READS)
    result = job.run_map(shared_pool, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and "exited before it had read all" in result.stderr
