"""A sorted job that replaces an object, two indexes and a report, and the steps of that.

The job of a CRAM file also marks duplicates, and replaces flag counts and metrics.
"""

import gzip
import json
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from storage.fault_proxy import FaultProxy, Request, Response
from storage.s3_server import S3Server, format_s3_variables

from promises.map_scenarios import ALIGNER_SCRIPT, GENOME_LENGTH, READ_LENGTH

# As in docs/storage.md.
DOCUMENTED_ACTIONS = ("s3:GetObject", "s3:PutObject", "s3:AbortMultipartUpload", "s3:DeleteObject")
READ_COUNT = 300
BAM, BAI, CSI, REPORT = KEYS = ("out.bam", "out.bam.bai", "out.bam.csi", "out.json")
CRAM, CRAI, OTHER_CRAI = ("out.cram", "out.cram.crai", "out.crai")
FLAGSTAT, METRICS = ("out.flagstat", "out.metrics")
CRAM_KEYS = (CRAM, CRAI, OTHER_CRAI, REPORT, FLAGSTAT, METRICS)
INPUTS = {
    "in.fa": b"".join(b">read%d\n%s\n" % (i, b"A" * READ_LENGTH) for i in range(READ_COUNT)),
    "genome.fa": b">chr1\n%s\n" % (b"A" * GENOME_LENGTH),
}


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
CRAM_STEPS = {
    **{name: step._replace(key=CRAM_KEYS[KEYS.index(step.key)]) for name, step in STEPS.items()},
    "write_metrics": Step("write", METRICS),
    "commit_flagstat": Step("commit", FLAGSTAT),
    "commit_metrics": Step("commit", METRICS),
}


def create_earlier_objects(keys: Iterable[str]) -> dict[str, bytes]:
    return {key: f"the earlier {key}".encode() for key in keys}


def restrict_keys(server: S3Server, *actions: str) -> dict[str, str]:
    """Returns the variables for keys that allow only `actions`."""
    names = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")
    return dict(zip(names, server.create_temporary_credentials(actions).values(), strict=True))


class PublicationJob:
    def __init__(self, server: S3Server, proxy: FaultProxy, is_cram: bool = False) -> None:
        self.server = server
        self.proxy = proxy
        self.pool = server.network.pool
        self.bucket_url = server.create_bucket()
        self.report_name: str | Path = f"{self.bucket_url}/{REPORT}"
        self.variables = format_s3_variables(proxy.endpoint_url)
        self.is_cram = is_cram
        self.keys = CRAM_KEYS if is_cram else KEYS
        self.steps = CRAM_STEPS if is_cram else STEPS
        for key, content in (create_earlier_objects(self.keys) | INPUTS).items():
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
        names = {"input": "in.fa", "output": self.keys[0]}
        if self.is_cram:
            names |= {"reference": "genome.fa", "flagstat": FLAGSTAT, "duplicate-metrics": METRICS}
            options += ("--mark-duplicates",)
        return self.pool.start_command(
            *(*prefix, "map", "--clones=1", "--sort", "--fork-timeout-ms=60000", *options),
            *(f"--{option}={self.bucket_url}/{key}" for option, key in names.items()),
            *(f"--report={self.report_name}", "--", "perl", "-e", ALIGNER_SCRIPT, "{}"),
            env=self.pool.environment | self.variables,
        )

    def find_record(self) -> Any:
        output_url = f"{self.bucket_url}/{self.keys[0]}"
        return next((row for row in self.pool.read_json("jobs") if row["output"] == output_url), {})

    def read_objects(self) -> dict[str, bytes]:
        keys = self.server.list_keys(self.bucket_url) - INPUTS.keys()
        return {key: self.server.read_object(f"{self.bucket_url}/{key}") for key in keys}

    def count_uploads(self) -> int:
        return sum(self.server.count_uploads(f"{self.bucket_url}/{key}") for key in self.keys)


def is_published(objects: dict[str, bytes]) -> bool:
    """Asserts that the `objects` of a job are all new, or else that the earlier ones remain."""
    keys = CRAM_KEYS if CRAM in objects else KEYS
    output, index, other_index, *_ = keys
    earlier_objects = create_earlier_objects(keys)
    if objects[output] == earlier_objects[output]:
        assert objects | {REPORT: b""} == earlier_objects | {REPORT: b""}
        report = objects[REPORT]
        assert report == earlier_objects[REPORT] or json.loads(report)["state"] != "succeeded"
        return False
    assert set(objects) == set(keys) - {other_index}
    assert json.loads(objects[REPORT])["state"] == "succeeded"
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, output)).write_bytes(objects[output])
        flagstat = subprocess.check_output(["samtools", "flagstat", path])
        expected_index = subprocess.check_output(["samtools", "index", "-o-", path])
    assert flagstat.startswith(b"%d + 0 in total" % READ_COUNT)
    if output == BAM:
        assert objects[index] == expected_index
    else:
        assert gzip.decompress(objects[index]) == gzip.decompress(expected_index)
        assert objects[FLAGSTAT] == flagstat
        assert b"\nUnknown Library\t%d\t" % READ_COUNT in objects[METRICS]
    return True
