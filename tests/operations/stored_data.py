"""A pool whose hosts host0 and host1 hold one file of each replicated kind."""

import base64
import contextlib
import http.server
import json
import os
import re
import shutil
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from file_views import ViewPool, run_view_pool
from local_pool import FLOCKFORK_PATH, Argument, LocalPool, wait_until
from storage.storage_network import StorageNetwork

STORES = ["store0", "store1", "store2"]
HOLDERS = ["host0", "host1"]
SPARES = ["host2", "host3"]
QUEUE_HOST = "host4"  # It is draining, so a job that needs it stays queued.
SEGMENT_JOB_COUNT = 256
CHECKSUM_BYTES = 10  # A record without them is valid too.
FILE_PATTERNS = {
    "result": "forks/*/result-1-*",
    "image": "images/*/result-0-*",
    "added files": "images/*/result-1-*",
    "summaries": "job-replicas/*.summaries",
    "logs": "job-replicas/*.logs",
    "credentials": "job-replicas/*.spec",
}
# Prints the file that each read is named after.
SCRIPT = """
import sys
for line in open(sys.argv[1]):
    if line.startswith(">"):
        print(open(line[1:].strip()).read(), end="")
"""
READS = b">first/file\nA\n"


class _ReadsHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        match = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "bytes=0-"))
        assert match
        start, end = int(match[1]), min(int(match[2] or len(READS)), len(READS) - 1)
        self.send_response(206 if "Range" in self.headers else 200)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Range", f"bytes {start}-{end}/{len(READS)}")
        self.send_header("Content-Length", str(end + 1 - start))
        self.end_headers()
        self.wfile.write(READS[start:end + 1])


def list_keys(pool: LocalPool, prefix: str) -> list[str]:
    return pool.run_etcdctl("store0", "get", "--prefix", "--keys-only", prefix).split()


def read_entries(pool: LocalPool, prefix: str) -> list[Any]:
    output = pool.run_etcdctl("store0", "get", "--prefix", prefix, "--write-out=json")
    return list(json.loads(output).get("kvs", []))


def put_values(pool: LocalPool, values: dict[str, bytes], condition: str = "") -> None:
    """Writes up to 128 keys in one transaction."""
    lines = [condition, ""] if condition else [""]
    for key, value in values.items():
        lines.append(f'put {key} "' + "".join(f"\\x{byte:02x}" for byte in value) + '"')
    with tempfile.TemporaryFile("w+") as request:
        request.write("\n".join(lines) + "\n\n\n")
        request.seek(0)
        pool.run_etcdctl("store0", "txn", stdin=request)


def fill_history_segment(pool: LocalPool) -> None:
    """Adds a refused job, and copies of its record until all finished jobs move to a segment."""
    prefix = "/flockfork/job-service/finished/"
    options = ["--parent=absent", "--clones=1", "--input=-", "--output=-"]
    assert pool.run_command("map", *options, check=False).returncode == 1
    entries = read_entries(pool, prefix)
    job_id = base64.b64decode(entries[-1]["key"]).decode().removeprefix(prefix)
    record = base64.b64decode(entries[-1]["value"])[CHECKSUM_BYTES:]
    new_ids = [f"{job_id[:14]}{index:06x}-0" for index in range(SEGMENT_JOB_COUNT - len(entries))]
    for batch in (new_ids[:128], new_ids[128:]):
        copies = {prefix + id: record.replace(job_id.encode(), id.encode()) for id in batch}
        put_values(pool, copies)
    wait_until(lambda: not list_keys(pool, prefix))


def back_up_etcd(pool: LocalPool, backup_path: Path) -> None:
    pool.run_etcdctl("store0", "get", "key")  # Waits until this member has applied all writes.
    pool.run_etcdctl("store0", "snapshot", "save", backup_path)


def restore_etcd(pool: LocalPool, backup_path: Path, hosts: str = "all") -> None:
    """Follows docs/operations.md, and restarts the daemons of `hosts`."""
    pool.inject_fault(",".join(STORES), "kill")
    for store in STORES:
        shutil.rmtree(pool.get_data_directory(store) / "etcd")
    directory = pool.get_data_directory("store0") / "etcd"
    pool.run_etcdctl("store0", "snapshot", "restore", backup_path, "--data-dir", directory)
    for store in STORES:
        config_path = pool.directory / store / "flockforkd.toml"
        pool.run_command("store", "init", "--config", config_path, executable=FLOCKFORK_PATH)
    pool.inject_fault(",".join(STORES), "restart")
    pool.inject_fault(hosts, "restart")


def backdate_replicas(pool: LocalPool) -> None:
    """The audits delete no replica that is younger than 2 minutes."""
    for pattern in FILE_PATTERNS.values():
        for path in pool.directory.glob(f"host*/data/{pattern}"):
            with contextlib.suppress(FileNotFoundError):
                os.utime(path, (time.time() - 600,) * 2)


class StoredData:
    def __init__(self, view: ViewPool, url: str) -> None:
        self.view = view
        self.pool = pool = view.pool
        self.directory = view.shared_directory
        for host in (*SPARES, QUEUE_HOST):
            pool.run_command("drain", host, "--no-wait")
        for name in ("first", "first-marker", "second", "second-marker"):
            view.run_script(f"mkdir {name}; echo {name} >{name}/file")
        view.run_flockfork("serve", "--detach", "files", "--", sys.executable, "-c", SCRIPT, "{}")
        self.old_disk = self.directory / "old-disk"
        ignore_caches = shutil.ignore_patterns("temporary", "layers", "image-cache")
        shutil.copytree(pool.get_data_directory("host0"), self.old_disk, ignore=ignore_caches)

        self.store_file("first")
        view.run_script("echo changed >first/file")
        self.fork_id = pool.run_guest("stream_result", 1, 1).stdout.strip()
        pool.run_command("wait", self.fork_id)
        self.result = self.read_result()
        (self.directory / "reads.fa").write_bytes(READS)
        self.keyed_job_id = self.submit_job("keyed")
        pool.run_command("wait", self.keyed_job_id)
        fill_history_segment(pool)
        self.job_ids = self.list_job_ids()
        self.queued_job_id = self.submit_job("queued", f"--clone-hosts={QUEUE_HOST}", source=url)

        self.contents = {}  # By path below the data directory.
        for pattern in FILE_PATTERNS.values():
            path = max(self.list_copies(pattern, ["host0"]), key=lambda path: path.stat().st_size)
            self.contents[path.relative_to(pool.get_data_directory("host0"))] = path.read_bytes()
        assert self.has_intact_copies(HOLDERS)
        for host in SPARES:
            pool.run_command("drain", host, "--cancel")

    def run_map(self, *options: Argument, **keywords: Any) -> str:
        common = ["--parent=files", "--clones=1", "--allow-split-dependence"]
        return str(self.pool.run_command("map", *common, *options, **keywords).stdout)

    def submit_job(self, key: str, *options: str, source: str = "") -> str:
        paths = [f"--input={source or self.directory / 'reads.fa'}"]
        paths += [f"--output={self.directory / key}.txt"]
        environment = self.pool.environment | {"no_proxy": "*"}
        arguments = ["--detach", f"--job-key={key}", *paths, *options]
        return self.run_map(*arguments, env=environment).strip()

    def read_in_task(self, name: str, *options: str) -> str:
        (self.directory / "task.fa").write_text(f">{name}/file\nA\n")
        return self.run_map(f"--input={self.directory}/task.fa", "--output=-", *options)

    def store_file(self, name: str, *options: str) -> None:
        def count_stores() -> int:
            logs = (path.read_text(errors="replace") for path in self.pool.directory.glob("h*/log"))
            return "".join(logs).count("has all files that its clones have read")

        assert self.read_in_task(name, *options) == f"{name}\n"
        store_count = count_stores()
        self.read_in_task(f"{name}-marker", *options)  # It causes a later store in any case.
        wait_until(lambda: count_stores() > store_count)

    def read_result(self) -> bytes | None:
        directory = self.directory / "results"
        shutil.rmtree(directory, ignore_errors=True)
        command = ("results", self.fork_id, "--output-directory", directory)
        is_saved = self.pool.run_command(*command, check=False).returncode == 0
        return (directory / "1").read_bytes() if is_saved else None

    def list_job_ids(self) -> set[str] | None:
        result = self.pool.run_command("jobs", check=False)
        rows = result.stdout.splitlines()[1:]
        return {row.split()[0] for row in rows} if result.returncode == 0 else None

    def list_copies(self, pattern: str, hosts: list[str]) -> list[Path]:
        return [path for host in hosts for path in self.pool.get_data_directory(host).glob(pattern)]

    def has_intact_copies(self, hosts: list[str]) -> bool:
        """Returns whether `hosts` have two intact copies of each file."""
        with contextlib.suppress(FileNotFoundError):
            return all(
                sum(path.read_bytes() == content for path in self.list_copies(str(name), hosts)) > 1
                for name, content in self.contents.items()
            )
        return False

    def assert_data_is_whole(self, is_restored: bool = False) -> None:
        def has_all_jobs() -> bool:
            job_ids = self.list_job_ids()
            assert job_ids is None or self.job_ids and job_ids >= self.job_ids, "a silent omission"
            return job_ids is not None

        assert wait_until(self.read_result) == self.result
        wait_until(has_all_jobs)
        assert self.submit_job("keyed") == self.keyed_job_id
        refused_job_id = max(self.job_ids or [])
        wait_until(
            lambda: "no resident parent"
            in self.pool.run_command("logs", refused_job_id, check=False).stdout
        )
        wait_until(lambda: int(self.pool.read_json("parents")[0]["replica_count"]) == 2)
        self.pool.run_command("drain", QUEUE_HOST, "--cancel")
        assert self.read_in_task("first", f"--clone-hosts={QUEUE_HOST}") == "first\n"

        status = self.pool.run_command("wait", self.queued_job_id, check=False).returncode
        if is_restored:
            assert status == 3 and not (self.directory / "queued.txt").exists()
        else:
            assert status == 0 and (self.directory / "queued.txt").read_text() == "first\n"
        assert not list(self.pool.directory.glob("host*/data/quarantine/*/*.spec"))


@contextlib.contextmanager
def create_stored_data(run_pool: Callable[..., Any]) -> Iterator[StoredData]:
    with run_view_pool(run_pool, 5) as view:
        network = StorageNetwork(view.pool)
        server = network.call_inside(
            lambda: http.server.ThreadingHTTPServer((network.address, 0), _ReadsHandler)
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield StoredData(view, f"http://{network.address}:{server.server_port}/a.fa?key=secret")
        finally:
            server.shutdown()
            server.server_close()
