"""Saves and loads everything that a pool stores: its etcd records and its hosts' data files.

To add the fixture of a release, build that release and run, as root:

    PYTHONPATH=tests python3 tests/compatibility/pool_archive.py tests/compatibility/VERSION.json
"""

import base64
import json
import shutil
import stat
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_pool import BUILD_DIRECTORY, LocalPool, get_guest_path, wait_until
from promises.client import stage_installation
from scripted_fork import ScriptedFork

HOST_COUNT = 4
HOSTS = [f"host{index}" for index in range(HOST_COUNT)]
KEY_PREFIX = "/flockfork/"
GUEST = """
import flockfork
with flockfork.fork(1) as cluster:
    if cluster.is_clone:
        cluster.commit_result(bytes(range(251)) * 800)
print(cluster.fork_id)
"""
MAP_ARGUMENTS = (
    "map --clones=1 --cores=1 --memory-mib=256 --clone-hosts=host[1-2] --input=reads.fa "
    "--output=out.fa --report=report.json -- cat {}"
).split()
PARENT_NAME = "aligner"
STORED_FILE_NAME = "stored.txt"
SEGMENT_JOB_COUNT = 256
# A daemon can do without the files in these subdirectories of its data directory.
DISPOSABLE_DIRECTORIES = {"image-cache", "job-files", "layers", "served-names", "temporary"}
# Loading them into another etcd cluster would count as a restore from a backup.
CLUSTER_ID_KEY = f"{KEY_PREFIX}job-service/cluster-id"
CLUSTER_ID_FILE = "etcd-cluster-id"
# The image then holds each file that its tasks need, and so depends on no file of this machine.
SERVING_SETTING = "files.serve_all_mounts"


def encode_bytes(data: bytes) -> str:
    return base64.b64encode(zlib.compress(data, 9)).decode()


def decode_bytes(text: str) -> bytes:
    return zlib.decompress(base64.b64decode(text))


def read_result_checksums(pool: LocalPool, fork_id: str) -> dict[str, int]:
    with tempfile.TemporaryDirectory() as directory:
        pool.run_command("results", fork_id, "--output-directory", directory)
        paths = sorted(Path(directory).iterdir())
        return {path.name: zlib.crc32(path.read_bytes()) for path in paths}


def read_fork(pool: LocalPool, fork_id: str) -> dict[str, Any]:
    """Returns what the commands show of a fork. Its results then count as collected."""
    description = pool.read_json("inspect", fork_id)
    logs = pool.run_command("logs", fork_id).stdout
    checksums = read_result_checksums(pool, fork_id)
    return {"description": description, "logs": logs, "result_checksums": checksums}


def save_pool(pool: LocalPool) -> dict[str, Any]:
    """Keys with a lease are left out: they end with the daemons."""
    entries = json.loads(pool.run_etcdctl("store0", "get", "--prefix", KEY_PREFIX, "-w", "json"))
    records = {
        base64.b64decode(entry["key"]).decode(): entry.get("value", "")
        for entry in entries["kvs"]
        if "lease" not in entry
    }
    records.pop(CLUSTER_ID_KEY, None)
    files: dict[str, str] = {}
    copies = {}  # Maps a name to that of the equal entry of `files`.
    modes = {}
    for host in HOSTS:
        for path in sorted(pool.get_data_directory(host).rglob("*")):
            relative_path = path.relative_to(pool.directory)
            is_omitted = relative_path.parts[2] in (*DISPOSABLE_DIRECTORIES, CLUSTER_ID_FILE)
            if is_omitted or not path.is_file():
                continue
            name, text = str(relative_path), encode_bytes(path.read_bytes())
            modes[name] = stat.S_IMODE(path.stat().st_mode)
            if original_name := next((key for key in files if files[key] == text), None):
                copies[name] = original_name
            else:
                files[name] = text
    return {"records": records, "files": files, "file_copies": copies, "file_modes": modes}


def load_pool(pool: LocalPool, archive: dict[str, Any]) -> None:
    """Replaces the records and files of `pool`, which has run no fork, and restarts its daemons."""
    pool.inject_fault("all", "kill")
    pool.run_etcdctl("store0", "del", "--prefix", KEY_PREFIX)
    for key, value in archive["records"].items():
        with tempfile.TemporaryFile(buffering=0) as value_file:
            value_file.write(base64.b64decode(value))
            value_file.seek(0)
            # etcdctl accepts an empty value only as an argument.
            pool.run_etcdctl("store0", "put", key, *([] if value else [""]), stdin=value_file)
    for host in HOSTS:
        for path in pool.get_data_directory(host).iterdir():
            if path.is_file():
                path.unlink()
    copies = {name: archive["files"][key] for name, key in archive.get("file_copies", {}).items()}
    for name, text in (archive["files"] | copies).items():
        (pool.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (pool.directory / name).write_bytes(decode_bytes(text))
    # Since 0.4.0, the mode of a replica shows whether it is confirmed.
    for name, mode in archive.get("file_modes", {}).items():
        (pool.directory / name).chmod(mode)
    pool.inject_fault("all", "restart")


def run_forks(pool: LocalPool) -> None:
    """Leaves results of no, one and many blocks, logs, a restart, a kill, a removal and a job."""
    removed_fork_id = pool.run_guest("stream_result", 1, 1).stdout.strip()
    pool.run_command("wait", removed_fork_id)
    pool.run_command("remove", removed_fork_id)

    fork_ids = [pool.run_guest("stream_result", 1, 0).stdout.strip()]
    pool.run_command("wait", fork_ids[0])

    fork = ScriptedFork(pool, 2)
    fork.post_command(1, "exit 3")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "commit 0 answer") == (0, "")
    pool.run_command("kill", fork.fork_id)
    fork.parent.communicate()
    fork_ids.append(fork.fork_id)

    fork_ids.append(pool.run_command("run", "--", sys.executable, "-c", GUEST).stdout.strip())

    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "reads.fa").write_text(">read\nACGT\n")
        pool.run_command(*MAP_ARGUMENTS, cwd=directory)
        fork_ids.append(json.loads(Path(directory, "report.json").read_text())["fork_id"])

    wait_until(lambda: {pool.read_json("inspect", id)["phase"] for id in fork_ids} == {"finished"})


def read_jobs(pool: LocalPool) -> dict[str, Any]:
    """Returns the rows of `flockfork jobs` by job ID."""
    return {row["job_id"]: row for row in pool.read_json("jobs")}


def run_jobs(pool: LocalPool, directory: Path) -> str:
    """Leaves a detached parent with a stored file, a segment of the history and newer final jobs.

    Returns the ID of a queued job, whose only clone host is paused.
    """
    # The image holds the environment, the working directory and the paths of the libraries.
    options: dict[str, Any] = {
        "executable": stage_installation(BUILD_DIRECTORY, directory),
        "env": {"FLOCKFORK_POOL": str(pool.directory), "PATH": "/usr/bin"},
        "cwd": "/",
    }
    aligner_path = shutil.copy(get_guest_path("mock_aligner"), directory)
    stored_path = directory / STORED_FILE_NAME
    stored_path.write_text("y")
    pool.run_command("serve", PARENT_NAME, "--detach", "--", aligner_path, "{}", **options)
    (directory / "reads.fq").write_text(f"@7 check {stored_path}\nACGT\n+\nIIII\n")

    def run_map(name: str, input_name: str, *arguments: str, check: bool = True) -> str:
        command = ["map", f"--parent={PARENT_NAME}", "--clones=1", "--allow-split-dependence"]
        command += [f"--input={directory / input_name}", f"--output={directory / name}.sam"]
        return str(pool.run_command(*command, *arguments, check=check, **options).stdout.strip())

    def run_detached_job(key: str) -> None:
        pool.run_command("wait", run_map(key, "reads.fq", "--detach", f"--job-key={key}"))

    def run_failing_job(index: int) -> None:
        run_map(f"failed{index}", "missing.fq", check=False)

    configs = {pool.directory / host / "flockforkd.toml": "" for host in HOSTS}
    for path in configs:
        configs[path] = path.read_text()
        path.write_text(f"{SERVING_SETTING} = true\n{configs[path]}")
    pool.inject_fault("all", "restart")
    run_map("served", "reads.fq")
    time.sleep(5)  # The image stores the files about a second after they are read.
    for path, text in configs.items():
        path.write_text(text)
    pool.inject_fault("all", "restart")

    run_detached_job("archived")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_failing_job, range(SEGMENT_JOB_COUNT)))
    segment_prefix = f"{KEY_PREFIX}job-service/history/segments/"
    list_keys = ("get", "--prefix", "--keys-only")
    wait_until(lambda: pool.run_etcdctl("store0", *list_keys, segment_prefix))
    run_detached_job("recent")
    wait_until(lambda: not pool.run_etcdctl("store0", *list_keys, f"{KEY_PREFIX}active-forks/"))
    pool.inject_fault(HOSTS[-1], "pause")
    wait_until(lambda: bool(pool.read_json("hosts")[-1]["state"] == "down"))
    return run_map("queued", "reads.fq", "--detach", f"--clone-hosts={HOSTS[-1]}")


def record_fixture(output_path: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        pool = LocalPool(Path(directory, "pool"))
        try:
            pool.start_pool(HOST_COUNT)
            run_forks(pool)
            queued_job_id = run_jobs(pool, Path(directory))
            # Saved before the results are collected, so that their forks never expire.
            archive = save_pool(pool)
            fork_ids = [fork["fork_id"] for fork in pool.read_json("forks")]
            archive["jobs"] = encode_bytes(json.dumps(read_jobs(pool)).encode())
            archive["stored_file_path"] = str(Path(directory, STORED_FILE_NAME))
            pool.run_command("kill", queued_job_id)
            pool.inject_fault(HOSTS[-1], "resume")
            archive["forks"] = {fork_id: read_fork(pool, fork_id) for fork_id in fork_ids}
        finally:
            pool.stop_pool()
    output_path.write_text(json.dumps(archive, indent=1) + "\n")


if __name__ == "__main__":
    record_fixture(Path(sys.argv[1]))
