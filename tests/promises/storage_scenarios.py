"""Runs `flockfork map` on files, S3 and HTTP, each job with one fault of its storage."""

import contextlib
import random
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from storage import storage_faults
from storage.s3_server import S3Server
from storage.storage_jobs import SECRETS, StorageJob, create_storage_job

from promises.client import Client
from promises.map_scenarios import draw_map_scenario, draw_sort_scenario

TEMPORARY_FAULTS: dict[str, Callable[[StorageJob, str], threading.Event]] = {
    "overload": storage_faults.inject_overload,
    "truncated-reply": storage_faults.inject_truncated_reply,
    "stall": storage_faults.inject_stall,
}
ERROR_CODE = "QuotaExceeded"
# The text by which a job must name each fault that may fail it.
FAILURE_CAUSES = {
    "error": f"status 400, {ERROR_CODE}: Injected",
    "replaced-input": "has changed or been replaced during the job",
}
FAULT_KINDS = (*TEMPORARY_FAULTS, *FAILURE_CAUSES, "paused-writer")
STORAGE_PAIRS = (("s3", "s3"), ("s3", "file"), ("http", "s3"), ("http", "file"), ("file", "s3"))


def run_storage_job(server: S3Server, client: Client, name: str, host: str | None) -> None:
    generator = random.Random(name)
    kind = generator.choice(FAULT_KINDS)
    input_storage, output_storage = generator.choice(STORAGE_PAIRS)
    phases = ["describe", "read"] * (input_storage != "file")
    phases += ["write", "list", "commit"] * (output_storage == "s3")
    phase = generator.choice(phases)
    failure_cause = FAILURE_CAUSES.get(kind)
    if kind == "error" and input_storage == "http" and phase in ("describe", "read"):
        failure_cause = "status 400"  # An HTTP error's body is not shown, as it can have the query.
    data_path = generator.choice(["auto", "direct", "submitter"])
    scenario = generator.choice([draw_map_scenario, draw_sort_scenario])(generator, 3)
    client.record_request(name, "sort" if scenario.is_bam else "map", scenario.get_request())
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        (directory := Path(root, name)).mkdir()
        storages = (input_storage, output_storage)
        job = stack.enter_context(create_storage_job(server, directory, scenario, *storages))
        with contextlib.ExitStack() as fault_stack:
            is_injected = _inject_fault(job, kind, phase, fault_stack)
            call_time = time.time()
            arguments = job.format_arguments(f"--data-path={data_path}")
            status = client.run_map_command(name, host, arguments, job.variables)
        fields = {"job": name, "call_time": call_time, "status": status}
        client.record_output(job.read_output(), scenario.expected_output, False, **fields)
        client.record_event(
            "storage_job",
            **fields,
            host=host,
            fault=kind if is_injected.is_set() else "none",
            settings=[*storages, data_path, phase],
            failure_cause=failure_cause if is_injected.is_set() else None,
            output_storage=output_storage,
            partial_output_count=job.count_partial_outputs(),
            secrets=SECRETS,
        )


def _inject_fault(
    job: StorageJob, kind: str, phase: str, stack: contextlib.ExitStack
) -> threading.Event:
    if kind in TEMPORARY_FAULTS:
        return TEMPORARY_FAULTS[kind](job, phase)
    if kind == "error":
        return storage_faults.inject_error(job, phase, 400, ERROR_CODE)
    if kind == "replaced-input":
        # Both phases follow the moment at which the job fixes the input's version.
        has_file_input = job.input_names[0].startswith("/")
        return storage_faults.inject_replacement(job, "write" if has_file_input else "read")
    return stack.enter_context(storage_faults.pause_writer(job, max_seconds=4))
