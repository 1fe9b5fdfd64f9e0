"""`run`, `map`, `serve` and Python with bubblewrap, Apptainer and a private /tmp."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from containers import (
    USER_ID,
    copy_program,
    create_image_directory,
    find_apptainer,
    parse_report,
    write_seccomp_filter,
)
from local_pool import wait_until
from map_jobs import READ_COUNT, generate_reads

MINIMAP2 = ["minimap2", "-t2", "-ax", "sr", "/data/genome.mmi"]
MAP_OPTIONS = ["--clones=2", "--fork-timeout-ms=60000", "--input=reads.fq"]


@pytest.fixture(scope="session")
def image_directory(site):
    """The root directory of an image with minimap2."""
    path = site.directory / "image"
    create_image_directory(path, Path("/usr/bin/minimap2"))
    (path / "usr/lib64").symlink_to("lib")
    return path


@pytest.fixture(scope="session", autouse=True)
def reads_path(site):
    path = site.work_directory / "reads.fq"
    path.write_text("".join(generate_reads()[0]))
    return path


@pytest.fixture(scope="session")
def expected_records(site, index_directory, reads_path):
    index_path = shutil.copy(index_directory / "genome.mmi", site.directory / "data")
    command = [*MINIMAP2[:-1], index_path, reads_path]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    records = [line for line in output.splitlines() if not line.startswith("@")]
    assert len(records) >= READ_COUNT
    return records


def format_apptainer(site, image, *options):
    binds = f"{site.directory}/data:/data:ro,{site.work_directory},{site.prefix}/bin"
    return [find_apptainer(), "--silent", "exec", "--userns", "--bind", binds, *options, image]


@pytest.fixture(params=["bubblewrap", "apptainer", "apptainer_contained"])
def container_prefix(request, site, image_directory):
    if request.param == "bubblewrap":
        return site.format_bubblewrap(usr_directory=image_directory / "usr")
    options = ["--containall", "--net", "--network=none"] * (request.param != "apptainer")
    return format_apptainer(site, image_directory, *options)


def take_records(site, name):
    path = site.work_directory / name
    records = subprocess.check_output(["samtools", "view", path], text=True).splitlines()
    path.unlink()
    return records


def test_map_runs_an_aligner_in_a_container(site, container_prefix, expected_records):
    command = ["--", *container_prefix, *MINIMAP2, "{}"]
    site.run_command("map", *MAP_OPTIONS, "--output=out.sam", *command)
    assert take_records(site, "out.sam") == expected_records
    site.run_command("map", *MAP_OPTIONS, "--output=out.bam", "--sort", *command)
    assert sorted(take_records(site, "out.bam")) == sorted(expected_records)


def test_container_passes_a_substitute_only_to_the_shim(site, image_directory, expected_records):
    options = ["--input=reads.fq.zst", "--clones=2", "--output=out.sam", "--"]
    subprocess.run(["zstd", "-qf", "reads.fq", "-o", "reads.fq.zst"], **site.get_options())
    prefix = format_apptainer(site, image_directory)
    site.run_command("map", *options, *prefix, *MINIMAP2, "{}")
    assert take_records(site, "out.sam") == expected_records
    helper = [*prefix, shutil.copy("/usr/bin/busybox", site.prefix / "bin"), "md5sum"]
    command = ["sh", "-c", '"$@" $0; cat $0', "{}", *helper]
    result = site.run_command("map", *options, *command, check=False)
    assert result.returncode == 1 and "opens the input without the shim" in result.stderr


def test_map_runs_a_program_that_starts_as_pid_1(site, expected_records):
    job = ["map", *MAP_OPTIONS, "--output=out.sam", "--", *site.format_bubblewrap("--as-pid-1")]
    site.run_command(*job, *MINIMAP2, "{}")
    assert take_records(site, "out.sam") == expected_records
    assert "status 7" in site.run_command(*job, "sh", "-c", "exit 7", "{}", check=False).stderr


def test_run_command_as_pid_1_and_root_of_a_user_namespace(site):
    command = ["unshare", "-Urmpf", site.pool.flockfork_path, "run", "--", site.probe_path]
    report = parse_report(site.run_command("run", "--", *command, "uname:").stdout)
    assert report["clone"] == {"uname:": "OK"}


def test_apptainer_parent_survives_a_restart_of_its_daemon(
    site, create_pool, image_directory, expected_records
):
    pool = create_pool(3)
    pool.environment["PATH"] = site.pool.environment["PATH"]
    options = site.get_options(is_root=True)
    prefix = format_apptainer(site, image_directory, "--containall")
    script = 'test -S "$FLOCKFORK_SOCKET" && ! test -e "${FLOCKFORK_SOCKET%/*}/admin.sock"'
    pool.run_command("run", "--", *prefix, "sh", "-c", script, **options)
    with pool.start_command("serve", "kept", "--", *prefix, *MINIMAP2, "{}", **options) as parent:
        try:
            assert parent.stdout.readline() == "ready\n", parent.communicate()
            pool.inject_fault("host0", "restart")
            wait_until(lambda: pool.read_json("parents"))
            pool.run_command("map", "--parent=kept", *MAP_OPTIONS, "--output=out.sam", **options)
            assert take_records(site, "out.sam") == expected_records
        finally:
            parent.terminate()


# squashfuse needs /dev/fuse, which only root may open on some machines.
def test_apptainer_image_file(site, image_directory, expected_records, tmp_path):
    image_path = tmp_path / "image.sif"
    command = [find_apptainer(), "--silent", "build", image_path, image_directory]
    subprocess.run(command, check=True, env=site.pool.environment)
    # With --compat, the root directory is a FUSE mount that the daemon cannot search.
    for options in ([], ["--compat"]):
        command = [*format_apptainer(site, image_path, *options), *MINIMAP2, "{}"]
        site.run_command("map", *MAP_OPTIONS, "--output=sif.bam", "--", *command, is_root=True)
        assert take_records(site, "sif.bam") == expected_records
        # With a substitute, Apptainer runs under flockfork-trace.
        arguments = ["map", "--clones=2", "--input=-", "--output=sif.bam", "--", *command]
        with open(site.work_directory / "reads.fq") as reads:
            site.run_command(*arguments, is_root=True, stdin=reads)
        assert take_records(site, "sif.bam") == expected_records
    expected_results = {
        "read:/data/file": "data OK",
        "write:/data": "EROFS",
        f"read:{site.directory}/secret/file": "ENOENT",
    }
    options = ["--containall", "--writable-tmpfs", "--env", f"LD_LIBRARY_PATH={site.prefix}/lib"]
    command = [*format_apptainer(site, image_path, *options), site.probe_path, *expected_results]
    report = parse_report(site.run_command("run", "--", *command, is_root=True).stdout)
    assert report == dict.fromkeys(("parent", "clone", "restarted", "nested"), expected_results)


@pytest.fixture(scope="session")
def fuse_container_prefix(site, tmp_path_factory):
    root = tmp_path_factory.mktemp("fuse") / "image"
    names = ["mawk", "hisat2-align-s", "perl"]
    create_image_directory(root, *(Path("/usr/bin", name) for name in names))
    (root / "usr/lib64").symlink_to("lib")
    (root / "usr/settings").write_text("label\n")
    (root / "usr/models").mkdir()
    (root / "usr/models/first").touch()
    command = [find_apptainer(), "--silent", "build", f"{root}.sif", root]
    subprocess.run(command, check=True, env=site.pool.environment)
    return format_apptainer(site, f"{root}.sif", "--compat")


def test_files_are_merged_below_a_fuse_root(site, fuse_container_prefix, index_directory):
    for path in index_directory.glob("genome.*.ht2"):
        shutil.copy(path, site.directory / "data")
    # In its user namespace, root cannot write to the directory of another user.
    summary_path = site.work_directory / "fuse" / "summary.txt"
    summary_path.parent.mkdir()
    options = ["--no-spliced-alignment", "-x", "/data/genome", "--summary-file", summary_path, "-U"]
    command = [*fuse_container_prefix, "hisat2-align-s", *options, "{}"]
    site.run_command("map", *MAP_OPTIONS, "--output=/dev/null", "--", *command, is_root=True)
    assert summary_path.read_text().startswith(f"{READ_COUNT} reads")
    summary_path.unlink()


def test_task_reads_and_lists_the_image_below_a_fuse_root(site, fuse_container_prefix):
    script = """next if $. % 4; open($file, "/usr/settings"); opendir($models, "/usr/models");
        print grep(/^[a-z]/, readdir($models)), <$file>"""
    job = ["--output=labels.txt", "--", *fuse_container_prefix, "perl", "-ne", script, "{}"]
    site.run_command("map", *MAP_OPTIONS, *job, is_root=True)
    assert (site.work_directory / "labels.txt").read_text() == "firstlabel\n" * READ_COUNT


def test_serve_watches_the_files_of_its_container(site, container_prefix, expected_records):
    command = ["serve", "contained", "--", *container_prefix, *MINIMAP2, "{}"]
    with site.pool.start_command(*command, **site.get_options()) as parent:
        try:
            assert parent.stdout.readline() == "ready\n", parent.communicate()
            job = ["map", "--parent=contained", *MAP_OPTIONS, "--output=out.bam"]
            for _ in range(2):
                site.run_command(*job)
                assert take_records(site, "out.bam") == expected_records
            (site.directory / "data/genome.mmi").touch()
            assert "/data/genome.mmi has changed" in site.run_command(*job, check=False).stderr
        finally:
            parent.terminate()


@pytest.mark.parametrize("runtime", ["bubblewrap", "apptainer", "private_tmp"])
def test_map_command_inside_a_container(site, runtime, expected_records, tmp_path):
    program = [*MINIMAP2, "{}"]
    if runtime == "bubblewrap":
        prefix = site.format_bubblewrap()
    elif runtime == "apptainer":
        root = site.directory / "image-with-libraries"
        create_image_directory(root, Path("/usr/bin/minimap2"))
        for name in ("flockfork", "flockfork-encode"):
            copy_program(site.prefix / "bin" / name, root)
        binds = f"{site.prefix},{site.socket_directory}"
        prefix = format_apptainer(site, root, "--no-home", "--pid", "--bind", binds)
    else:
        prefix = site.format_private_tmp(tmp_path)
        shutil.copy(site.directory / "data/genome.mmi", tmp_path / "tmp/index")
        program[-2] = "/tmp/index"
    environment = site.pool.environment | {
        "FLOCKFORK_POOL": "",
        "FLOCKFORK_SOCKET": str(site.socket_directory / "guest.sock"),
    }
    command = [site.pool.flockfork_path, "map", *MAP_OPTIONS, "--output=out.bam", "--", *program]
    options = site.get_options(is_root=runtime == "private_tmp")
    result = subprocess.run(
        [*prefix, *command], env=environment, capture_output=True, timeout=120, **options
    )
    assert result.returncode == 0, result.stderr.decode()
    assert take_records(site, "out.bam") == expected_records


def run_in_sandbox(site, *command):
    environment = site.pool.environment | {
        "FLOCKFORK_POOL": "",
        "FLOCKFORK_SOCKET": str(site.socket_directory / "guest.sock"),
        "PATH": f"{site.prefix}/bin:/usr/bin",
    }
    options = site.get_options() | {"env": environment, "timeout": 120}
    command = [*site.format_bubblewrap(), *command]
    return subprocess.run(command, capture_output=True, text=True, **options)


def test_container_reaches_only_its_own_forks(site):
    site.run_command("run", "--", site.probe_path, "uname:")
    outer_id = site.pool.read_json("forks")[-1]["fork_id"]
    script = """access_probe uname: >&2 && fork_id=$(flockfork forks | sed -n '2s/ .*//p') &&
        flockfork wait "$fork_id" && printf %s "$fork_id" """
    result = run_in_sandbox(site, "sh", "-c", script)
    assert result.returncode == 0, result.stderr
    inner_id = result.stdout
    assert inner_id > outer_id  # The oldest fork that the container lists is its own.
    for fork_id in (outer_id, inner_id):
        for command in ("inspect", "logs", "kill", "remove"):
            result = run_in_sandbox(site, "flockfork", command, fork_id)
            assert "does not belong to this container" in result.stderr
        site.run_command("wait", fork_id)


@pytest.mark.parametrize("serve_options", [[], ["--detach"]], ids=["attached", "detached"])
def test_container_cannot_use_a_resident_parent_outside(site, expected_records, serve_options):
    program = [*MINIMAP2[:-1], site.directory / "data/genome.mmi", "{}"]
    command = ["serve", *serve_options, "outer", "--", *program]
    with site.pool.start_command(*command, **site.get_options()) as parent:
        try:
            wait_until(lambda: "outer" in site.run_command("parents").stdout, timeout_seconds=120)
            listing = run_in_sandbox(site, "flockfork", "parents", "--json")
            assert listing.stdout.strip() == "[]", listing.stderr
            job = ["map", "--parent=outer", *MAP_OPTIONS, "--output=out.sam"]
            result = run_in_sandbox(site, "flockfork", *job)
            assert result.returncode == 1 and "only its own resident parents" in result.stderr
            assert not (site.work_directory / "out.sam").exists()
            site.run_command(*job)
            assert take_records(site, "out.sam") == expected_records
        finally:
            parent.terminate()
            site.run_command("remove-parent", "outer", check=False)


def test_container_reaches_its_own_resident_parent_and_its_job(site, expected_records):
    script = f"""mkfifo /tmp/ready
        flockfork serve inner -- {' '.join(MINIMAP2)} {{}} >/tmp/ready &
        read -r line </tmp/ready && flockfork parents | grep inner &&
        flockfork map --parent=inner {' '.join(MAP_OPTIONS)} --output=out.sam &&
        flockfork wait "$(flockfork forks | sed '1d; s/ .*//')" """
    result = run_in_sandbox(site, "sh", "-c", script)
    assert result.returncode == 0, result.stderr
    assert take_records(site, "out.sam") == expected_records


def test_merged_report_of_a_database_that_only_the_container_has(site, index_directory):
    database = shutil.copytree(index_directory / "kraken", site.directory / "data/kraken")
    command = ["kraken2", "--db", database, "--report=expected.txt", "reads.fq"]
    subprocess.run(command, check=True, capture_output=True, **site.get_options())
    job = ["map", *MAP_OPTIONS, "--output=-", "--", *site.format_bubblewrap()]
    job += ["kraken2", "--db=/data/kraken"]
    site.run_command(*job, "--report=report.txt", "{}")
    expected = (site.work_directory / "expected.txt").read_text()
    assert (site.work_directory / "report.txt").read_text() == expected
    message = site.run_command(*job, "--report=/tmp/report.txt", "{}", check=False).stderr
    assert "writes to /tmp, which is another directory" in message and "Loading" not in message


def test_filter_that_kills_a_fork_is_refused_before_the_program(site):
    syscall_userfaultfd, kill_process = 323, 0x80000000
    write_seccomp_filter(site.work_directory / "filter", syscall_userfaultfd, kill_process)
    script = 'bwrap --dev-bind / / --seccomp 3 touch touched "$0" 3<filter'
    command = ["map", *MAP_OPTIONS, "--output=-", "--", "sh", "-c", script, "{}"]
    assert "a seccomp filter kills the program" in site.run_command(*command, check=False).stderr
    assert not (site.work_directory / "touched").exists()


@pytest.mark.emulated
def test_task_processes_are_confined(site):
    expected_results = {
        "read:../secret/file": "ENOENT",
        "read:/data/file": "data OK",
        "write:/data": "EROFS",
        "uname:": "EXDEV",
        "read:/proc/sys/net/ipv4/conf/eth0/forwarding": "ENOENT",
        "status:Uid": "7 7 7 7 OK",
    }
    command = [*site.format_bubblewrap("--uid", 7), site.probe_path, "--input", "{}"]
    options = [*MAP_OPTIONS, "--output=-", "--allow-split-dependence"]
    result = site.run_command("map", *options, "--", *command, *expected_results)
    assert parse_report(result.stdout) == {"task": expected_results}


def test_apptainer_clone_has_the_binds_and_no_other_files(site, image_directory):
    expected_results = {
        "read:/data/file": "data OK",
        "write:/data": "EROFS",
        "write:/tmp": "OK",
        f"read:{site.directory}/secret/file": "ENOENT",
        "stat:/usr/bin/samtools": "ENOENT",
        "read:/proc/self/uid_map": f"{USER_ID} {USER_ID} 1 OK",
        "status:CapBnd": "0000000000000000 OK",
        "status:NoNewPrivs": "1 OK",
    }
    options = ["--containall", "--env", f"LD_LIBRARY_PATH={site.prefix}/lib"]
    command = [*format_apptainer(site, image_directory, *options), site.probe_path]
    report = parse_report(site.run_command("run", "--", *command, *expected_results).stdout)
    assert report == dict.fromkeys(("parent", "clone", "restarted", "nested"), expected_results)


PYTHON_SCRIPT = """
import flockfork
def read_file(index):
    with open("/data/file") as file:
        return file.read() * index
print(*flockfork.map(read_file, [1, 2], clone_count=2, timeout=60))
try:
    list(flockfork.map(read_file, [None], clone_count=1, timeout=60))
except TypeError:
    print("TypeError")
def import_optional_module(name):
    try:
        return __import__(name).__name__
    except ImportError:
        return "absent"
names = ["colorsys", "encodings.cp850", "no_such_module"]
print(*flockfork.map(import_optional_module, names, clone_count=1, timeout=60), sep=", ")
"""


@pytest.mark.parametrize("runtime", ["bubblewrap", "apptainer", "apptainer_underlay"])
def test_python_map(site, runtime):
    prefix = site.format_bubblewrap()
    if runtime != "bubblewrap":
        root = site.directory / f"python-{runtime}"
        library_directory = Path(os.__file__).parent
        modules = library_directory.glob("lib-dynload/_ctypes.*")
        create_image_directory(root, Path(sys.executable), *modules)
        ignore = shutil.ignore_patterns("config-*", "sitecustomize.py", "test")
        shutil.copytree(library_directory, root / library_directory.relative_to("/"), ignore=ignore)
        prefix = format_apptainer(site, root, *["--underlay"] * (runtime != "apptainer"))
    result = site.run_command("run", "--", *prefix, sys.executable, "-c", PYTHON_SCRIPT)
    assert result.stdout == "data datadata\nTypeError\ncolorsys, encodings, absent\n"


TMPFS_SCRIPT = """
import flockfork, pathlib
for name, size_bytes, file_count in ("complete", 9, 2), ("large", 99999, 1), ("x/many", 1, 300):
    pathlib.Path("/tmp", name).mkdir(parents=True)
    for index in range(file_count):
        pathlib.Path("/tmp", name, str(index)).write_bytes(b"a" * size_bytes)
def count_bytes(name):
    return sum(len(path.read_bytes()) for path in pathlib.Path("/tmp", name).iterdir())
print(*flockfork.map(count_bytes, ["complete", "large", "x/many"], clone_count=1, timeout=60))
"""


def test_clone_reads_the_tmpfs_of_its_container(site):
    command = [*site.format_bubblewrap(), sys.executable, "-c", TMPFS_SCRIPT]
    assert site.run_command("run", "--", *command).stdout == "18 99999 300\n"


# Enters a Landlock domain that forbids making block devices, and executes its arguments.
LANDLOCK_SCRIPT = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
fd = libc.syscall(444, (1 << 11).to_bytes(8, "little"), 8, 0)
assert libc.syscall(446, fd, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


@pytest.mark.parametrize(
    "options, expected_message",
    [
        (["--tmpfs", "{sockets}"], r"sandbox lacks /.*/guest.sock; bind its directory"),
        (["--tmpfs", "{prefix}"], r"sandbox lacks /.*/libflockfork_map.so; bind its directory"),
        (["--tmpfs", "/proc"], "sandbox lacks /proc; add --proc /proc"),
        (["--clearenv"], "replace --clearenv with --unsetenv"),
        (["--unshare-user", "--disable-userns"], "may not create user namespaces"),
        ([sys.executable, "-c", LANDLOCK_SCRIPT], "has Landlock rules.*; restrict its files with"),
    ],
    ids=["socket", "shim", "procfs", "environment", "user_namespaces", "landlock"],
)
def test_refusal_precedes_the_program(site, options, expected_message):
    options = [word.format(sockets=site.socket_directory, prefix=site.prefix) for word in options]
    program = [*site.format_bubblewrap(*options), "sh", "-c", ': >started; cat "$0"', "{}"]
    for command in (["map", *MAP_OPTIONS, "--output=-"], ["serve", "refused"]):
        result = site.run_command(*command, "--", *program, check=False)
        assert result.returncode == 1 and re.search(expected_message, result.stderr), result.stderr
        assert not (site.work_directory / "started").exists()


def test_apptainer_with_a_clean_environment_gets_the_slurm_allocation(site, image_directory):
    variables = {"SLURM_JOB_NODELIST": "host[0-1]", "SLURM_JOB_NODELIST_HET_GROUP_0": "host2,host3"}
    command = [*format_apptainer(site, image_directory, "--containall"), "sh", "-c"]
    script = 'echo "' + " ".join(f"${name}" for name in variables) + '"'
    options = site.get_options()
    options["env"] = options.get("env", site.pool.environment) | variables
    result = site.pool.run_command("run", "--", *command, script, **options)
    assert result.stdout.split() == list(variables.values())
