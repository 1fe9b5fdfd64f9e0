"""The served files of a detached parent."""

import random
import re
import sys

import pytest
from file_views import AS_USER, assign_boot_ids, run_view_pool
from local_pool import FLOCKFORK_PATH, wait_until

# Prints the file that each read is named after.
SCRIPT = """
import sys
for line in open(sys.argv[1]):
    if line.startswith(">"):
        try:
            print(open(line[1:].strip()).read(), end="")
        except OSError as error:
            print(error.strerror)
"""
SERVE = ["serve", "--detach", "files", "--", sys.executable, "-c", SCRIPT, "{}"]


def start_job(view, *paths, clone_host="host3"):
    options = ["--parent=files", "--clones=1", f"--clone-hosts={clone_host}"]
    options += ["--allow-split-dependence", "--host=host2", "--input=-", "--output=-"]
    command = [*AS_USER, view.pool.flockfork_path, "map", *options]
    job = view.pool.start_command("local", "exec", "host2", "--", *command, cwd="/")
    job.stdin.write("".join(f">{path}\nA\n" for path in paths))
    job.stdin.close()
    job.stdin = None
    return job


def read_output(job):
    output, errors = job.communicate(timeout=120)
    assert job.returncode == 0, errors
    return output


def count_complete_stores(pool):
    logs = [pool.read_daemon_log(f"host{index}") for index in range(4)]
    return "".join(logs).count("has all files that its clones have read")


def read_wait_reason(pool):
    return pool.read_json("inspect", pool.read_json("forks")[-1]["fork_id"])["wait_reason"]


@pytest.fixture
def detached_view(run_pool):
    with run_view_pool(run_pool, 4) as pool:
        view = pool.create_subdirectory("work")
        view.run_script("mkdir other; for name in a b other/c d secret; do echo $name >$name; done")
        view.run_script("chmod 600 secret")
        view.run_program(*AS_USER, view.pool.flockfork_path, *SERVE)
        yield view


def test_files_keep_their_bytes_and_outlive_the_host_of_the_parent(detached_view):
    view, pool = detached_view, detached_view.pool
    expected_output = "a\nPermission denied\nNo such file or directory\n"
    assert read_output(start_job(view, "a", "secret", "missing")) == expected_output
    view.run_script("echo changed | tee a b")
    assert read_output(start_job(view, "a")) == "a\n"
    assert "/b, or a directory above it, has changed" in start_job(view, "b").communicate()[1]

    store_count = count_complete_stores(pool)
    assert read_output(start_job(view, "d")) == "d\n"
    wait_until(lambda: count_complete_stores(pool) > store_count)
    pool.inject_fault("host0", "kill")
    pool.inject_fault("host1,host2,host3", "reboot")
    assert read_output(start_job(view, "a", "secret", "missing")) == expected_output

    job = start_job(view, "other/c")
    wait_until(lambda: "/other/c, which only host0 has" in read_wait_reason(pool))
    pool.inject_fault("host0", "reboot")
    assert read_output(job) == "other/c\n"


def test_image_of_a_container_is_refused(view):
    sandbox = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", "/mnt"]
    result = view.run_flockfork(*SERVE[:4], *sandbox, *SERVE[4:], check=False)
    assert result.returncode == 1 and "whose mounts end with it" in result.stderr


def test_clone_on_the_host_of_the_parent_gets_the_stored_bytes(detached_view):
    view, pool = detached_view, detached_view.pool
    assert read_output(start_job(view, "a")) == "a\n"
    wait_until(lambda: count_complete_stores(pool) > 0)
    view.run_script("echo changed >a")
    assert read_output(start_job(view, "a", clone_host="host0")) == "a\n"


def test_erased_volume_makes_no_file_absent(run_pool):
    with run_view_pool(run_pool, 4) as view:
        view.run_script("mkdir tables; echo old >tables/build")
        view.run_program("env", "--chdir=/", *AS_USER, view.pool.flockfork_path, *SERVE)
        view.pool.inject_fault("host0", "wipe")
        output, errors = start_job(view, view.directory / "tables/build").communicate(timeout=120)
        assert output == "" and "/tables, or a directory above it, has changed" in errors


def test_working_directory_below_one_that_the_user_cannot_search(run_pool):
    with run_view_pool(run_pool, 4) as view:
        view.run_script("mkdir -p home/job/ref home/secret/ref; chmod 700 home")
        view.run_script("cd home; echo a >job/ref/a; echo b >job/ref/b; echo secret >secret/ref/b")
        view.run_program("env", "--chdir=home/job", *AS_USER, view.pool.flockfork_path, *SERVE)
        view.pool.inject_fault("host0", "reboot")
        job = start_job(view, "ref/a", "../secret/ref/b")
        assert read_output(job) == "a\nPermission denied\n"
        view.run_script("cd home; mv job old; mv secret job")
        view.pool.inject_fault("host0", "restart")
        output, errors = start_job(view, "ref/b").communicate(timeout=120)
        assert output == "b\n" or (output == "" and "has changed" in errors)


def test_new_tmpfs_with_a_large_listing_gives_absent_names_after_a_reboot(run_pool, tmp_path):
    mount_script = f'mount -t tmpfs scratch {tmp_path}; echo $$ >"$0/pid"'
    with run_view_pool(run_pool, 4) as view:
        assign_boot_ids(view.pool, 4, mount_script)
        pid = (view.pool.directory / "host0/pid").read_text().strip()
        script = f'seq -f {tmp_path}/name%08g 20000 | xargs touch; exec "$@"'
        prefix = ["nsenter", "-t", pid, "-m", "sh", "-ec", script, "sh"]
        view.run_program(*prefix, view.pool.flockfork_path, *SERVE)
        remount_script = f"umount -l {tmp_path}; mount -t tmpfs scratch {tmp_path}"
        view.run_program("nsenter", "-t", pid, "-m", "sh", "-ec", remount_script)
        options = ["--parent=files", "--clones=1", "--clone-hosts=host3", "--output=-"]
        job = view.start_flockfork("map", *options, "--allow-split-dependence", "--input=-")
        output, errors = job.communicate(f">{tmp_path}/new\nA\n", timeout=120)
        assert output == "No such file or directory\n", errors


@pytest.mark.parametrize("change", ["rm other/c", "mv other new; mv backup other; touch other/log"])
def test_deleted_and_older_files_below_the_working_directory_are_noticed(view, change):
    view.run_script("mkdir backup other; echo older >backup/c; echo current >other/c")
    serve = [view.directory.name if word == "files" else word for word in SERVE]
    view.run_flockfork(*serve)
    view.run_script(change)
    options = [f"--parent={view.directory.name}", "--clones=1", "--input=-", "--output=-"]
    job = view.start_flockfork("map", *options, "--allow-split-dependence")
    output, errors = job.communicate(">other/c\nA\n", timeout=120)
    view.run_flockfork("remove-parent", view.directory.name)
    assert output == "" and "/other/c, or a directory above it, has changed" in errors


def test_old_copy_of_a_disk_gives_no_old_file(run_pool, tmp_path):
    with run_view_pool(run_pool, 3) as view:
        assign_boot_ids(view.pool, 3, 'echo $$ >"$0/pid"')
        pid = (view.pool.directory / "host0/pid").read_text().strip()

        def run_script(script, *arguments):
            prefix = ["nsenter", "-t", pid, "-m", "env", f"--chdir={tmp_path}"]
            view.run_program(*prefix, "sh", "-ec", script, "sh", *arguments)

        run_script(
            """truncate -s 16M current.img; mkfs.ext4 -q -I 256 current.img; mkdir disk
            mount current.img disk; mkdir disk/tables disk/other; echo GRCh37 >disk/tables/build
            echo intact >disk/other/file; umount disk
            cp current.img old.img; mount current.img disk; echo GRCh38 >disk/tables/build
            touch disk/other/log"""
        )
        serve = [view.pool.flockfork_path, *SERVE, tmp_path / "disk/tables/build"]
        run_script('mkdir job; cd job; "$@"', *serve)
        run_script("umount -l disk; mount old.img disk")
        options = ["--parent=files", "--clones=1", "--clone-hosts=host2", "--output=-"]
        job = view.start_flockfork("map", *options, "--allow-split-dependence", "--input=-")
        output, errors = job.communicate(f">{tmp_path}/disk/tables/build\nA\n", timeout=120)
        assert output == "" and "/build, or a directory above it, has changed" in errors
        # A power cut can lose a directory's last change in the same way.
        job = view.start_flockfork("map", *options, "--allow-split-dependence", "--input=-")
        output, errors = job.communicate(f">{tmp_path}/disk/other/file\nA\n", timeout=120)
        assert output == "intact\n", errors


def test_host_of_the_parent_can_get_a_new_name(detached_view):
    pool = detached_view.pool
    pool.inject_fault("host0", "kill-daemon")
    wait_until(lambda: pool.read_json("hosts")[0]["state"] == "down")
    config_path = pool.directory / "host0/flockforkd.toml"
    config = re.sub(r"(?m)^host_name = .*", "host_name = 'renamed'", config_path.read_text())
    config_path.write_text(config)
    pool.inject_fault("host0", "restart")
    assert read_output(start_job(detached_view, "other/c")) == "other/c\n"


def test_subprocess_of_a_task_starts_after_an_upgrade_of_the_shim(run_pool):
    library_directory = FLOCKFORK_PATH.parents[1] / "lib"
    # Each host has an installation of its own, of which host0's is served.
    mount_script = f"""mkdir "$0/upper" "$0/work"; echo $$ >"$0/pid"
        mount -t overlay -o lowerdir={library_directory},upperdir="$0/upper",workdir="$0/work" \\
            overlay {library_directory}"""
    script = "import os, sys; open(sys.argv[1]).read(); os.system('echo started')"
    with run_view_pool(run_pool, 3) as view:
        assign_boot_ids(view.pool, 3, mount_script)
        pid = (view.pool.directory / "host0/pid").read_text().strip()
        prefix = ["nsenter", "-t", pid, "-m"]
        view.run_program(*prefix, FLOCKFORK_PATH, *SERVE[:6], script, "{}")
        upgrade = 'cd "$0"; for name in libflockfork*.so*; do cp -a $name new; mv new $name; done'
        view.run_program(*prefix, "sh", "-ec", upgrade, library_directory)
        options = ["--parent=files", "--clones=1", "--clone-hosts=host2", "--output=-"]
        job = view.start_flockfork("map", *options, "--allow-split-dependence", "--input=-")
        output, errors = job.communicate(">read\nA\n", timeout=120)
        assert output == "started\n", errors


def test_running_job_gets_a_file_that_another_job_has_stored(run_pool):
    with run_view_pool(run_pool, 4) as view:
        pool, gate_path = view.pool, view.shared_directory / "gate"
        view.run_script("mkdir other; echo stored >other/c")
        # The task of a read with a second name waits until that path exists.
        script = """import os, sys, time
path, *gate_paths = open(sys.argv[1]).readline()[1:].split()
while not all(map(os.path.exists, gate_paths)):
    time.sleep(0.02)
print(open(path).read(), end="")"""
        view.run_program(*AS_USER, pool.flockfork_path, *SERVE[:6], script, "{}")
        hosts = [f"host{index}" for index in range(4)]
        first, second = (h for h in hosts if any(pool.get_data_directory(h).glob("images/*/res*")))
        spare = next(host for host in hosts if host not in (first, second))
        # A replica's host launches a job unless it is one of its clone hosts.
        long_job = start_job(view, f"other/c {gate_path}", clone_host=f"{spare},{first}")
        wait_until(lambda: "running" in pool.run_command("forks").stdout)
        assert read_output(start_job(view, "other/c", clone_host=f"{spare},{second}")) == "stored\n"
        wait_until(lambda: "has all files that its clones" in pool.read_daemon_log(first))
        view.run_script("rm other/c")
        gate_path.touch()
        assert read_output(long_job) == "stored\n"


def test_first_job_of_star_in_large_directories_needs_no_origin_host(run_pool):
    generator = random.Random(1)
    bases = "".join(generator.choices("ACGT", k=20000))
    with run_view_pool(run_pool, 4, settings={"files.origin_timeout_seconds": 5}) as view:
        directory = view.shared_directory
        (directory / "ref.fa").write_text(f">ref\n{bases}\n")
        (directory / "reads.fq").write_text(f"@read\n{bases[1000:1100]}\n+\n{'I' * 100}\n")
        # One INDEX answer holds neither large directory.
        view.run_script(
            f"""mkdir index results; STAR --runMode genomeGenerate --genomeDir index \\
                --genomeFastaFiles {directory}/ref.fa --genomeSAindexNbases 5
            rm -f Log.out; seq -f %0200g 1500 | xargs touch
            cd results; seq -f %0200g 1500 | xargs touch"""
        )
        view.run_script("mkdir -p other/results")
        star = ["STAR", "--genomeDir", "index", "--outStd", "SAM", "--readFilesIn", "{}"]
        options_by_name = {"default": [], "prefix": ["--outFileNamePrefix", "results/sample."]}
        for name, options in options_by_name.items():
            view.run_flockfork("serve", "--detach", name, "--", *star, *options)
        serve = [view.pool.flockfork_path, "serve", "--detach", "outside", "--", *star]
        serve[serve.index("index")] = "."
        view.run_program("env", "--chdir=index", *serve, "--outFileNamePrefix", "../other/results/")
        view.pool.inject_fault("host0", "kill")
        for name in [*options_by_name, "outside"]:
            options = [f"--parent={name}", "--host=host2", "--clones=1", "--clone-hosts=host3"]
            options += [f"--input={directory}/reads.fq", f"--file-prefix={directory}/{name}."]
            command = [view.pool.flockfork_path, "map", *options, "--output=-"]
            output = view.run_program(*command, host="host2").stdout
            assert "\nread\t0\tref\t1001\t255\t100M\t" in output
            assert len(list(directory.glob(f"{name}.*SJ.out.tab"))) == 1


def test_large_directory_has_the_names_of_the_capture(run_pool):
    with run_view_pool(run_pool, 4) as view:
        view.run_script("seq -f %0200g 1500 | xargs touch; echo kept >kept")
        view.run_program(*AS_USER, view.pool.flockfork_path, *SERVE)
        view.run_script("echo later >created")
        output = read_output(start_job(view, "kept", "created"))
        assert output == "kept\nNo such file or directory\n"
