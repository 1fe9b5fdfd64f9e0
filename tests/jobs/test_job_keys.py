"""A repeated --job-key returns the earlier job only for the same request."""

import os
import shutil

import pytest
from jobs.job_site import HOST_SETTINGS, open_job_site

# The script reads `settings`, which no argument names. It ignores its third argument.
SCRIPT = '#!/bin/sh\nread -r line <"${0%/*}/settings"\nexec "$1" "$2"\n'


@pytest.fixture(scope="module")
def site(create_module_pool):
    with open_job_site(create_module_pool(3, settings=HOST_SETTINGS)) as job_site:
        yield job_site


class KeyedJob:
    def __init__(self, site):
        self.site = site
        self.sample = site.create_sample()
        self.directory = self.sample.input_path.parent
        self.aligner_path = self.directory / "aligner"
        shutil.copy(site.aligner_path, self.aligner_path)
        self.omitted_options = []

    def create_script_command(self):
        for name, text in (("start", SCRIPT), ("settings", "a\n"), ("table", "a\n")):
            (self.directory / name).write_text(text)
        (self.directory / "start").chmod(0o755)
        table_path = (self.directory / "table").relative_to(self.site.directory)
        return [self.directory / "start", self.aligner_path, "{}", table_path]

    def submit_job(self, *options):
        arguments = ["--detach", f"--job-key={self.directory}", *self.sample.format_options()]
        arguments = [argument for argument in arguments if argument not in self.omitted_options]
        return self.site.run_command("map", "--clones=1", *arguments, *options, check=False)

    def run_first_job(self, *options):
        self.job_id = self.submit_job(*options).stdout.strip()
        self.site.assert_job_succeeds(self.job_id, self.sample)
        self.assert_same_request(*options)

    def assert_same_request(self, *options):
        result = self.submit_job(*options)
        assert (result.returncode, result.stdout, result.stderr) == (0, f"{self.job_id}\n", "")

    def assert_difference(self, expected_text, *options):
        result = self.submit_job(*options)
        assert (result.returncode, result.stdout) == (1, "")
        assert f"job {self.job_id} has this --job-key" in result.stderr
        assert expected_text in result.stderr

    def assert_touch_is_a_difference(self, path, *options):
        status = path.stat()
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns + 1))
        self.assert_difference(f"{path.name} differs", *options)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        self.assert_same_request(*options)


def test_options_that_change_the_output_are_compared(site):
    job = KeyedJob(site)
    options = ["--parent=aligner", "--read-group=@RG\\tID:a"]
    job.run_first_job(*options)
    report = job.sample.report_path.read_text()
    job.assert_same_request(*options, "--cores=1", "--priority=high", "--host=host1")
    job.assert_same_request(*options, "--sort=false", "--max-attempts=9", "--data-path=direct")
    expected_text = "--read-group was '@RG\\tID:a' and is '@RG\\tID:b'"
    job.assert_difference(expected_text, options[0], "--read-group=@RG\\tID:b")
    job.assert_difference("--read-group was '@RG\\tID:a' and is not given", options[0])
    job.assert_difference("--sort was not given and is given", *options, "--sort")
    job.assert_difference("--header-lines was not given and is '2'", *options, "--header-lines=2")
    job.assert_difference(f"is '{site.directory}/a.'", *options, "--file-prefix=a.")
    assert job.sample.report_path.read_text() == report
    job.sample.output_path = job.directory / "other.sam"
    job.assert_difference(f"and is '{job.sample.output_path}'", *options)


def test_options_of_finished_alignments_are_compared(site):
    job = KeyedJob(site)
    job.sample = site.create_sample(".bam")
    reference_path = job.directory / "reference.fa"
    reference_path.write_text(">chr1\nACGT\n")
    options = ["--parent=aligner", "--mark-duplicates", f"--reference={reference_path}"]
    job.run_first_job(*options)
    job.assert_same_request(*options, "--optical-distance=100", "--output-format=bam")
    job.assert_difference("--output-format was not given", *options, "--output-format=sam")
    job.assert_difference("--mark-duplicates was given and is not given", *options[::2])
    job.assert_touch_is_a_difference(reference_path, *options)
    for name in ("--optical-distance", "--duplicate-metrics", "--flagstat"):
        job.assert_difference(f"{name} was not given", *options, f"{name}=2500")


def test_input_is_compared_while_it_exists(site):
    job = KeyedJob(site)
    job.run_first_job("--parent=aligner")
    path = job.sample.input_path
    job.assert_touch_is_a_difference(path, "--parent=aligner")
    path.chmod(0o400)
    job.assert_same_request("--parent=aligner")
    size_bytes = path.stat().st_size
    path.write_text(path.read_text() * 2)
    expected_text = f"the size of the input {path} was {size_bytes} bytes and is {2 * size_bytes}"
    job.assert_difference(expected_text, "--parent=aligner")
    path.unlink()
    job.sample.output_path.unlink()
    job.assert_same_request("--parent=aligner")


def test_own_program_is_compared_with_its_files(site):
    job = KeyedJob(site)
    command = ["--", *job.create_script_command()]
    job.run_first_job(*command)
    for name in ("start", "settings", "table", "aligner"):
        job.assert_touch_is_a_difference(job.directory / name, *command)
    job.assert_difference("table -B3'", *command, "-B3")
    job.assert_difference("--fork-at was not given and is 'read'", "--fork-at=read", *command)
    job.assert_difference("--parent was not given and is 'aligner'", "--parent=aligner")
    (job.directory / "settings").unlink()
    job.assert_same_request(*command)


def test_parent_is_compared_by_its_program_and_files(site):
    job = KeyedJob(site)
    command = job.create_script_command()

    def serve_parent(name, *arguments):
        site.run_command("serve", name, "--detach", "--replace", "--", *command, *arguments)

    serve_parent("first")
    job.run_first_job("--parent=first")
    serve_parent("second")
    job.assert_same_request("--parent=second")
    job.assert_same_request("--", *command)
    serve_parent("second", "-B3")
    job.assert_difference("--parent was 'first' and is 'second'; the program", "--parent=second")
    (job.directory / "settings").write_text("other\n")
    job.assert_same_request("--parent=first")  # It holds the earlier version.
    serve_parent("first")
    job.assert_difference("settings was 2 bytes and is 6", "--parent=first")
    site.run_command("remove-parent", "first")
    job.assert_same_request("--parent=first")
    job.assert_difference("--parent was 'first' and is 'missing'", "--parent=missing")


def test_option_that_only_prevents_a_failure_can_be_added(site):
    options = ["--parent=aligner", "--allow-split-dependence", "--tag-conflict=input"]
    job = KeyedJob(site)
    job.omitted_options = ["--allow-split-dependence"]
    job.run_first_job(options[0], "--assume-independent")
    job.assert_same_request(*options)
    job = KeyedJob(site)
    job.omitted_options = ["--allow-split-dependence"]
    job.run_first_job(*options)
    job.assert_difference("--allow-split-dependence was given", *options[::2])
    job.assert_difference("--tag-conflict was 'input'", *options[:2], "--tag-conflict=program")


def test_added_index_file_is_a_difference_unless_the_program_has_written_it(site):
    job = KeyedJob(site)
    script = """[ -e "$3.alt" ] && read -r line <"$3.alt"
        if [ -e "$3.fai" ]; then read -r line <"$3.fai"; else echo >"$3.fai"; fi
        exec "$1" "$2\""""
    command = ["sh", "-c", script, "sh", job.aligner_path, "{}", job.directory / "index"]
    serve_arguments = ["serve", "indexed", "--detach", "--replace", "--", *command]
    site.run_command(*serve_arguments)
    job.run_first_job("--parent=indexed")
    site.run_command(*serve_arguments)
    job.assert_same_request("--parent=indexed")
    (job.directory / "index.alt").write_text("a\n")
    site.run_command(*serve_arguments)
    job.assert_difference("index.alt was not loaded and is", "--parent=indexed")
