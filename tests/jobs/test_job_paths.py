"""A detached job uses its submitter's files, on hosts that have their own at the same paths."""

import ctypes
import os
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from jobs.job_site import HOST_SETTINGS, open_job_site
from local_pool import wait_until
from map_jobs import generate_reads, get_aligner_command

CLONE_NEWNS = 0x20000
SUBMITTING_HOST = "host0"
CLONE_HOSTS = ("host1", "host2", "host3")


@pytest.fixture(scope="module")
def host_directory():
    with tempfile.TemporaryDirectory(prefix="flockfork-host-") as directory:
        yield Path(directory)


@pytest.fixture(scope="module")
def site(create_module_pool, host_directory):
    pool = create_module_pool(4, settings=HOST_SETTINGS, host_directory=host_directory)
    with open_job_site(pool) as job_site:
        yield job_site


@pytest.fixture
def own_directory(site, host_directory):
    """Exists on each host's own disk."""
    directory = host_directory / Path(tempfile.mktemp()).name
    for host in (SUBMITTING_HOST, *CLONE_HOSTS):
        run_on_host(site, host, "mkdir", directory)
    return directory


def run_on_host(site, host, *command, **options):
    return site.run_command("local", "exec", host, "--", *command, **options)


def run_detached_map(site, directory, *arguments, check=True):
    options = ("--detach", f"--clone-hosts={','.join(CLONE_HOSTS)}")
    command = ("env", "-C", directory, site.flockfork_path, "map", *options, *arguments)
    return run_on_host(site, SUBMITTING_HOST, *command, check=check)


def run_sample(site, sample, check=True):
    arguments = site.format_map_arguments(sample)[1:]
    result = run_detached_map(site, site.directory, *arguments, check=check)
    if check:
        site.run_command("wait", result.stdout.strip())
    return result


def list_own_files(site, directory):
    command = ("find", directory, "-type", "f")
    return "".join(run_on_host(site, host, *command).stdout for host in CLONE_HOSTS).split()


@pytest.mark.parametrize("link_name", ["reads.fq", "samples"])
def test_input_is_the_target_of_the_submitters_link(site, own_directory, link_name):
    sample, other_sample = site.create_sample(), site.create_sample()
    for host in (SUBMITTING_HOST, *CLONE_HOSTS):
        path = (sample if host == SUBMITTING_HOST else other_sample).input_path
        (path.parent / "reads.fq").write_text(path.read_text())
        target = path if link_name == "reads.fq" else path.parent
        run_on_host(site, host, "ln", "-s", target, own_directory / link_name)
    sample.input_path = own_directory / ("" if link_name == "reads.fq" else link_name) / "reads.fq"
    run_sample(site, sample)
    assert sample.has_correct_output()


@pytest.mark.parametrize("suffix, links_directory", [(".sam", False), (".bam", True)])
def test_output_and_report_are_at_the_targets_of_links(
    site, own_directory, suffix, links_directory
):
    sample = site.create_sample(suffix)
    targets = (sample.output_path, sample.report_path)
    link_directory = own_directory / "results" if links_directory else own_directory
    if links_directory:
        run_on_host(site, SUBMITTING_HOST, "ln", "-s", targets[0].parent, link_directory)
        for host in CLONE_HOSTS:
            run_on_host(site, host, "mkdir", link_directory)
    else:
        run_on_host(site, SUBMITTING_HOST, "ln", "-s", *targets, link_directory)
    sample.output_path, sample.report_path = (link_directory / path.name for path in targets)
    run_sample(site, sample)
    sample.output_path = targets[0]
    assert sample.has_correct_output() and "succeeded" in targets[1].read_text()
    assert not list_own_files(site, own_directory)


@pytest.mark.parametrize(
    "suffix, link_name, cause", [(".bam", "a.bam", "index"), (".sam", "a.sam.gz", "format")]
)
def test_own_link_whose_name_matters_is_refused(site, own_directory, suffix, link_name, cause):
    sample = site.create_sample(suffix)
    run_on_host(site, SUBMITTING_HOST, "ln", "-s", sample.output_path, own_directory / link_name)
    sample.output_path = own_directory / link_name
    error = run_sample(site, sample, check=False).stderr
    assert "symbolic link that only the submitting host has" in error and cause in error


def test_shared_link_selects_the_format_and_gets_the_index(site):
    sample = site.create_sample(".bam")
    target = site.create_sample().output_path.with_name("object")
    sample.output_path.symlink_to(target)
    run_sample(site, sample)
    assert sample.has_correct_output() and sample.output_path.is_symlink() and target.exists()


def test_links_that_change_in_the_queue_redirect_nothing(site):
    options = ("--cores=1", "--clone-hosts=host2")
    blocking_sample, gate_path = site.create_gated_sample()
    site.submit_job(blocking_sample, *options)
    site.wait_until_running(blocking_sample)
    samples = [site.create_sample(), site.create_sample()]
    input_link, output_link = samples[0].input_path.with_name("link.fq"), samples[1].output_path
    input_link.symlink_to(samples[0].input_path)
    samples[0].input_path = input_link
    output_link.symlink_to("first.sam")
    job_ids = [site.submit_job(sample, *options) for sample in samples]
    for link, target in ((input_link, samples[1].input_path), (output_link, "second.sam")):
        link.unlink()
        link.symlink_to(target)
    gate_path.unlink()
    site.assert_job_succeeds(job_ids[0], samples[0])
    assert "has been replaced" in site.run_command("wait", job_ids[1], check=False).stderr
    assert not output_link.exists()


@pytest.mark.parametrize("name", ["input_path", "output_path"])
def test_job_key_compares_the_targets_of_links_that_exist(site, name):
    sample, other_sample = site.create_sample(), site.create_sample()
    path, link = getattr(sample, name), sample.input_path.parent.with_suffix(".link")
    (other_sample.input_path.parent / path.name).write_text(other_sample.input_path.read_text())
    link.symlink_to(path.parent)
    setattr(sample, name, link / path.name)
    job_id = site.submit_job(sample, f"--job-key={link}")
    site.assert_job_succeeds(job_id, sample)
    link.unlink()
    assert site.submit_job(sample, f"--job-key={link}") == job_id
    link.symlink_to(other_sample.input_path.parent)
    result = site.run_map(sample, "--detach", f"--job-key={link}", check=False)
    assert "other inputs or another output" in result.stderr


def test_job_key_compares_the_target_of_each_lane(site):
    sample, other_sample = site.create_sample(), site.create_sample()
    first_lane, link = sample.input_path, sample.input_path.with_name("second.fq")
    link.symlink_to(site.create_sample().input_path)
    sample.input_path = f"{first_lane},{link}"
    site.run_command("wait", site.submit_job(sample, f"--job-key={link}"))
    link.unlink()
    link.symlink_to(other_sample.input_path)
    result = site.run_map(sample, "--detach", f"--job-key={link}", check=False)
    assert "other inputs or another output" in result.stderr


@pytest.fixture
def kraken_job(site, index_directory):
    """Returns a shared directory, the options of `map` and the command."""
    directory = Path(tempfile.mkdtemp(dir=site.directory))
    (directory / "reads.fq").write_text("".join(generate_reads()[0]))
    options = ["--clones=1", f"--input={directory}/reads.fq", f"--output={directory}/output"]
    return directory, options, [*get_aligner_command("kraken2", index_directory), "--report=taxa"]


@pytest.mark.parametrize("prefix", ["results/a.", "results/new/directory/"])
def test_file_prefix_follows_the_submitters_link(site, own_directory, kraken_job, prefix):
    directory, options, command = kraken_job
    run_on_host(site, SUBMITTING_HOST, "ln", "-s", directory, own_directory / "results")
    arguments = (*options, f"--file-prefix={prefix}", "--", *command)
    site.run_command("wait", run_detached_map(site, own_directory, *arguments).stdout.strip())
    assert "taxon2" in (directory / (prefix.removeprefix("results/") + "taxa")).read_text()
    assert not list_own_files(site, own_directory)


def test_file_prefix_outside_shared_storage_is_refused(site, own_directory, kraken_job):
    _, options, command = kraken_job
    for prefix, cause in (("new/", "only the submitting host has"), ("s3://a/", "must be paths")):
        arguments = (*options, f"--file-prefix={prefix}", "--", *command)
        assert cause in run_detached_map(site, own_directory, *arguments, check=False).stderr
    assert not run_on_host(site, SUBMITTING_HOST, "ls", own_directory).stdout


def test_relative_file_prefix_needs_no_working_directory(site, kraken_job):
    directory, options, command = kraken_job
    (directory / "working").mkdir()
    script = f"cd {directory} && exec {shlex.join(command)}"
    arguments = (*options, "--cores=1", "--file-prefix=../a.", "--", "sh", "-c", script)
    blocking_sample, gate_path = site.create_gated_sample()
    site.submit_job(blocking_sample, "--cores=1", "--clone-hosts=host2")
    site.wait_until_running(blocking_sample)
    result = site.pool.run_command(
        "map", "--detach", "--clone-hosts=host2", *arguments, cwd=directory / "working"
    )
    (directory / "working").rmdir()
    gate_path.unlink()
    site.run_command("wait", result.stdout.strip())
    assert "taxon2" in (directory / "a.taxa").read_text()


def test_merged_file_of_a_program_is_where_a_plain_run_puts_it(site, kraken_job):
    directory, options, command = kraken_job
    (directory / "sample").mkdir()
    (directory / "sample/taxa").write_text("earlier")
    arguments = (*options, "--", "sh", "-c", f"cd sample && exec {shlex.join(command)}")
    site.run_command("wait", run_detached_map(site, directory, *arguments).stdout.strip())
    assert list(directory.rglob("taxa*")) == [directory / "sample/taxa"]
    assert "taxon2" in (directory / "sample/taxa").read_text()


@pytest.mark.parametrize("is_shared", [False, True])
def test_controller_renames_only_shared_log_files(site, own_directory, is_shared):
    sample = site.create_sample()
    directory = sample.input_path.parent if is_shared else own_directory
    for host in (SUBMITTING_HOST, *CLONE_HOSTS):
        run_on_host(site, host, "touch", directory / "run.log")
    script = "import sys; print(open(sys.argv[1]).read(), end=''); open('run.log', 'w')"
    options = (*sample.format_options(), "--clones=1", "--log-file=run.log")
    result = run_detached_map(site, directory, *options, "--", sys.executable, "-c", script, "{}")
    site.run_command("wait", result.stdout.strip())
    for host in CLONE_HOSTS:
        assert ("run.log.stale" in run_on_host(site, host, "ls", directory).stdout) == is_shared


@pytest.mark.parametrize("change", ["replace", "overwrite", "link"])
def test_successor_reads_only_the_version_of_the_first_controller(site, change):
    sample, gate_path = site.create_gated_sample()
    other_path = site.create_sample().input_path
    job_id = site.submit_job(sample)
    host = site.wait_until_running(sample)["controller_host"]
    pattern = (f"--parent={site.pool.get_daemon_pid(host)}", "--full", "run-job")
    pid = wait_until(lambda: run_on_host(site, host, "pgrep", "--newest", *pattern).stdout.strip())
    run_on_host(site, host, "kill", "-STOP", pid)
    if change == "replace":
        other_path.rename(sample.input_path)
    elif change == "overwrite":
        sample.input_path.write_text(other_path.read_text())
    else:
        sample.input_path.with_name("link").hardlink_to(sample.input_path)
    run_on_host(site, host, "kill", "-KILL", pid)
    gate_path.unlink()
    if change == "link":
        site.assert_job_succeeds(job_id, sample)
    else:
        error = site.run_command("wait", job_id, check=False).stderr
        assert "changed or been replaced" in error and not sample.output_path.exists()


def test_controller_refuses_its_own_file_system_with_an_equal_inode(run_pool, tmp_path):
    def run_job():
        # The mounts exist only for this thread and its subprocesses.
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        mount_command = ("mount", "-t", "tmpfs", "tmpfs")
        for name in ("reads", "results"):
            (tmp_path / name).mkdir()
            subprocess.run([*mount_command, tmp_path / name], check=True)
        (tmp_path / "reads/a.fa").write_text(">a\nACGT\n")
        with (
            tempfile.TemporaryDirectory() as path,
            run_pool(3, host_directory=path, settings={"job_retry_timeout_seconds": 1}) as pool,
        ):
            enter_command = ("nsenter", "--mount", f"--target={pool.get_daemon_pid('host2')}")
            subprocess.run([*enter_command, *mount_command, tmp_path / "results"], check=True)
            options = ("--clones=1", "--clone-hosts=host2", "--input=reads/a.fa")
            arguments = ("map", "--detach", *options, "--output=results/a", "--", "cat", "{}")
            job_id = pool.run_command(*arguments, cwd=tmp_path).stdout.strip()
            return pool.run_command("wait", job_id, check=False)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(run_job).result()
    assert result.returncode == 1 and "is another one on this host" in result.stderr


def test_job_works_under_a_umask_without_the_search_bit(site):
    sample = site.create_sample(".bam")
    identity = ["setpriv", "--reuid=4123", "--regid=4123", "--clear-groups"]
    prefix = ["local", "exec", "host0", "--", "env", "-u", "FLOCKFORK_POOL", *identity]
    arguments = site.format_map_arguments(sample, "--", site.aligner_path, "{}")
    site.run_command(*prefix, site.flockfork_path, *arguments, umask=0o177)
    assert sample.has_correct_output() and sample.output_path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("is_new", [False, True])
def test_files_are_collected_under_a_umask_without_the_search_bit(site, is_new):
    sample = site.create_sample()
    directory = sample.input_path.parent
    if not is_new:
        (directory / "collection").mkdir()
        os.chown(directory / "collection", 4123, 4123)
    identity = ["setpriv", "--reuid=4123", "--regid=4123", "--clear-groups"]
    prefix = ["local", "exec", "host0", "--", "env", "-u", "FLOCKFORK_POOL", "-C", directory]
    script = "import sys; text = open(sys.argv[1]).read(); open('copy', 'w').write(text)"
    command = ["--collect-directory=collection", "--", "/usr/bin/python3", "-c", script, "{}"]
    arguments = site.format_map_arguments(sample, *command)
    site.run_command(*prefix, *identity, site.flockfork_path, *arguments, umask=0o177)
    copies = [path.read_text() for path in sorted(directory.glob("collection/*/copy"))]
    assert "".join(copies) == sample.input_path.read_text()


def test_sorted_output_whose_index_can_have_no_name_is_refused(site):
    sample = site.create_sample(".bam")
    sample.output_path = sample.output_path.with_name("a" * 251 + ".bam")
    result = site.run_map(sample, "--detach", check=False)
    if result.returncode == 0:
        result = site.run_command("wait", result.stdout.strip(), "--timeout=60", check=False)
    assert result.returncode == 1 and "cannot create the index" in result.stderr, result.stderr
    assert not sample.output_path.exists()


def test_failed_submission_restores_the_input_that_its_wrapper_has_deleted(site):
    sample = site.create_sample()
    content = sample.input_path.read_bytes()
    command = ["sh", "-c", f"rm {sample.input_path}", "{}"]
    assert site.run_map(sample, "--detach", "--", *command, check=False).returncode == 1
    assert sample.input_path.read_bytes() == content


def test_killed_submission_restores_the_input_that_its_wrapper_has_deleted(site):
    sample = site.create_sample()
    content = sample.input_path.read_bytes()
    command = ["sh", "-c", f"rm {sample.input_path}; exec sleep 600", "{}"]
    arguments = site.format_map_arguments(sample, "--detach", "--", *command)
    process = site.pool.start_command(*arguments)
    wait_until(lambda: not sample.input_path.exists())
    process.terminate()
    wait_until(sample.input_path.exists)
    assert sample.input_path.read_bytes() == content


def test_submission_keeps_the_input_that_its_program_has_deleted_while_loading(site):
    sample = site.create_sample()
    content = sample.input_path.read_bytes()
    script = f"import os, sys; os.remove('{sample.input_path}'); open(sys.argv[1]).read()"
    job_id = site.submit_job(sample, "--", sys.executable, "-c", script, "{}")
    site.run_command("wait", job_id, check=False)
    assert sample.input_path.read_bytes() == content


def test_submission_copies_no_input_that_is_replaced_while_loading(site):
    sample = site.create_sample()
    script = f"cp {sample.input_path} new; mv new {sample.input_path}; exec {site.aligner_path} $0"
    script = f"cd {sample.input_path.parent}; {script}"
    job_id = site.submit_job(sample, "--", "sh", "-c", script, "{}")
    site.run_command("wait", job_id)
    assert not list(sample.input_path.parent.glob("*.stale*"))
