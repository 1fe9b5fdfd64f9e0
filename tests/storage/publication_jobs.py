"""A sorted job that replaces an object, two indexes and a report, and the steps of that."""

import json
import subprocess
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from storage.fault_proxy import FaultProxy, Request, Response
from storage.s3_server import S3Server, format_s3_variables

from promises.map_scenarios import ALIGNER_SCRIPT, READ_LENGTH

# As in docs/storage.md.
DOCUMENTED_ACTIONS = ("s3:GetObject", "s3:PutObject", "s3:AbortMultipartUpload", "s3:DeleteObject")
READ_COUNT = 300
BAM, BAI, CSI, REPORT = KEYS = ("out.bam", "out.bam.bai", "out.bam.csi", "out.json")
EARLIER_OBJECTS = {key: f"the earlier {key}".encode() for key in KEYS}


class Step(NamedTuple):
    phase: str  # A result of Request.get_phase.
    key: str
    skipped_count: int = 0  # Of the requests with that phase and key.


# In the order of a job. An old index is copied, and then replaced by a placeholder.
STEPS = {
    "begin_output": Step("begin", BAM),
    "write_output": Step("write", BAM),
    "write_report": Step("write", REPORT),
    "find_old_index": Step("head", CSI),
    "read_old_index": Step("read", BAI),
    "write_backup": Step("write", BAI),
    "begin_index": Step("begin", BAI, 2),
    "write_index": Step("write", BAI, 2),
    "list_parts": Step("list", BAM),
    "invalidate_first_index": Step("commit", BAI),
    "invalidate_second_index": Step("commit", CSI),
    "commit_output": Step("commit", BAM),
    "commit_index": Step("commit", BAI, 1),
    "abort_backup": Step("abort", BAI),
    "find_placeholder": Step("head", CSI, 1),
    "delete_placeholder": Step("delete", CSI),
    "commit_report": Step("commit", REPORT),
}


def restrict_keys(server: S3Server, *actions: str) -> dict[str, str]:
    """Returns the variables for keys that allow only `actions`."""
    names = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")
    return dict(zip(names, server.create_temporary_credentials(actions).values(), strict=True))


class PublicationJob:
    def __init__(self, server: S3Server, proxy: FaultProxy) -> None:
        self.server = server
        self.proxy = proxy
        self.pool = server.network.pool
        self.bucket_url = server.create_bucket()
        self.report_name: str | Path = f"{self.bucket_url}/{REPORT}"
        self.variables = format_s3_variables(proxy.endpoint_url)
        reads = b"".join(b">read%d\n%s\n" % (i, b"A" * READ_LENGTH) for i in range(READ_COUNT))
        for key, content in (EARLIER_OBJECTS | {"in.fa": reads}).items():
            server.write_object(f"{self.bucket_url}/{key}", content)

    def intercept_step(self, step: Step, handle: Callable[[Request], Response]) -> threading.Event:
        """Passes the request of `step` to `handle`, and sets the result."""
        is_reached = threading.Event()
        requests: list[Request] = []
        handle_others = self.proxy.handle_request

        def handle_request(request: Request) -> Response:
            key = request.path.partition("?")[0].rpartition("/")[2]
            if (request.get_phase(), key) == (step.phase, step.key):
                requests.append(request)
                if len(requests) == step.skipped_count + 1:
                    is_reached.set()
                    return handle(request)
            return handle_others(request)

        self.proxy.handle_request = handle_request
        return is_reached

    def start_map(self, *options: str, host: str | None = None) -> subprocess.Popen[Any]:
        """With `host`, the faults of that host reach the command."""
        prefix = ["local", "exec", host, "--", str(self.pool.flockfork_path)] if host else []
        names = {"input": "in.fa", "output": BAM}
        return self.pool.start_command(
            *(*prefix, "map", "--clones=1", "--sort", "--fork-timeout-ms=60000", *options),
            *(f"--{option}={self.bucket_url}/{key}" for option, key in names.items()),
            *(f"--report={self.report_name}", "--", "perl", "-e", ALIGNER_SCRIPT, "{}"),
            env=self.pool.environment | self.variables,
        )

    def find_record(self) -> Any:
        output_url = f"{self.bucket_url}/{BAM}"
        return next((row for row in self.pool.read_json("jobs") if row["output"] == output_url), {})

    def read_objects(self) -> dict[str, bytes]:
        keys = self.server.list_keys(self.bucket_url) - {"in.fa"}
        return {key: self.server.read_object(f"{self.bucket_url}/{key}") for key in keys}

    def count_uploads(self) -> int:
        return sum(self.server.count_uploads(f"{self.bucket_url}/{key}") for key in KEYS)


def is_published(objects: dict[str, bytes]) -> bool:
    """Asserts that the `objects` of a job are all new, or else that the earlier ones remain."""
    if objects[BAM] == EARLIER_OBJECTS[BAM]:
        assert objects | {REPORT: b""} == EARLIER_OBJECTS | {REPORT: b""}
        report = objects[REPORT]
        assert report == EARLIER_OBJECTS[REPORT] or json.loads(report)["state"] != "succeeded"
        return False
    assert set(objects) == {BAM, BAI, REPORT}
    assert json.loads(objects[REPORT])["state"] == "succeeded"
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, BAM)).write_bytes(objects[BAM])
        assert int(subprocess.check_output(["samtools", "view", "-c", path])) == READ_COUNT
        assert objects[BAI] == subprocess.check_output(["samtools", "index", "-o-", path])
    return True
