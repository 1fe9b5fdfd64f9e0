"""The submitting host's side of the genome cases."""

import argparse
import json
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmark_pool import BenchmarkError, JsonObject, find_pool
from job_inputs import MATES
from plain_storage import PlainStorage, run_script

from genome.host import GenomeHost, serve_host
from genome.peer import format_url
from genome.sample import LANES, Sample

GENOME_CASES = tuple(
    f"genome-{name}"
    for name in ("host", "input", "floor", "digest", "peer", "job", "check", "storage-floor")
)
OUTPUT_NAME = "genome.cram"


class GenomeBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        if not options.storage:
            raise BenchmarkError("the genome cases need --storage")
        self._options = options
        self._storage: PlainStorage = options.storage
        self._sample = Sample(options.megabases, options.reads, options.seed)
        self._directory = options.directory.resolve()
        self._directory.mkdir(parents=True, exist_ok=True)
        self._fasta_path = self._directory / f"genome-{options.megabases}.fa"
        self._reference_path = self._directory / f"{self._sample.get_name()}.json"
        self._reference: JsonObject = {}
        if self._reference_path.exists():
            self._reference = json.loads(self._reference_path.read_text())

    def run_case(self, case: str) -> JsonObject:
        run_function = {
            "genome-host": self._serve_host,
            "genome-input": self._generate_input,
            "genome-floor": self._measure_compute_floor,
            "genome-digest": self._compute_digest,
            "genome-peer": self._run_peer,
            "genome-job": self._run_job,
            "genome-check": self._check_output,
            "genome-storage-floor": self._measure_storage_floor,
        }[case]
        figures = run_function()
        if "job_seconds" in figures and "compute_floor_seconds" in self._reference:
            floor_seconds = self._reference["compute_floor_seconds"]
            figures["floor_ratio"] = figures["job_seconds"] / floor_seconds
        self._reference_path.write_text(json.dumps(self._reference))
        return figures

    def _get_reference(self, name: str, case: str) -> Any:
        if name not in self._reference:
            raise BenchmarkError(f"run the case {case} first")
        return self._reference[name]

    def _list_input_names(self) -> list[str]:
        return [self._sample.get_lane_name(lane, mate) for lane in LANES for mate in MATES]

    def _run_step(self, step: str, *arguments: object) -> list[Any]:
        """Runs `step` on all hosts at the same time."""
        if not (addresses := self._options.peer_hosts):
            raise BenchmarkError(f"the step {step} needs --peer-hosts")

        def call_host(index: int) -> Any:
            body = json.dumps([index, addresses, *arguments]).encode()
            with urllib.request.urlopen(format_url(addresses[index], step), body) as response:
                return json.load(response)

        with ThreadPoolExecutor(len(addresses)) as executor:
            return list(executor.map(call_host, range(len(addresses))))

    def _serve_host(self) -> JsonObject:
        serve_host(GenomeHost(self._sample, self._storage, self._directory, self._options.threads))
        return {}

    def _generate_input(self) -> JsonObject:
        upload_ids = {name: self._storage.start_upload(name) for name in self._list_input_names()}
        parts = sorted(part for parts in self._run_step("generate", upload_ids) for part in parts)
        for name, upload_id in upload_ids.items():
            receipts = [receipt for part_name, _, receipt in parts if part_name == name]
            self._storage.complete_upload(name, upload_id, receipts)
        return {"input_bytes": sum(map(self._storage.read_size, upload_ids))}

    def _measure_compute_floor(self) -> JsonObject:
        rates = self._run_step("floor")
        seconds = self._reference["compute_floor_seconds"] = self._sample.read_count / sum(rates)
        return {"compute_floor_seconds": seconds, "host_reads_per_second": [min(rates), max(rates)]}

    def _measure_storage_floor(self) -> JsonObject:
        sizes = {name: self._storage.read_size(name) for name in self._list_input_names()}
        output_bytes = self._get_reference("output_bytes", "genome-job")
        return {"storage_floor_seconds": max(self._run_step("storage-floor", sizes, output_bytes))}

    def _compute_digest(self) -> JsonObject:
        digests = self._run_step("digest")
        names = ("hash_sum", "record_count")
        total = {name: sum(digest[name] for digest in digests) % 2**64 for name in names}
        self._reference["digest"] = total
        return total

    def _run_peer(self) -> JsonObject:
        load_start_time = time.monotonic()
        self._run_step("prepare")
        start_time = time.monotonic()
        self._run_step("align")
        align_seconds = time.monotonic() - start_time
        record_count = sum(self._run_step("mark"))
        job_seconds = time.monotonic() - start_time
        for index in range(len(self._options.peer_hosts)):
            for suffix in ("cram", "cram.crai"):
                self._storage.delete_file(f"{self._sample.get_name()}.region{index}.{suffix}")
        if record_count < self._sample.read_count:
            raise BenchmarkError(f"the peer has only {record_count} records")
        return {
            "job_seconds": job_seconds,
            "align_seconds": align_seconds,
            "load_seconds": start_time - load_start_time,
            "record_count": record_count,
        }

    def _run_job(self) -> JsonObject:
        options, storage, pool = self._options, self._storage, find_pool()
        storage.upload_file(self._fasta_path)
        storage.delete_file(OUTPUT_NAME)  # The storage may have no space for two.
        lanes = [
            ",".join(storage.get_name(self._sample.get_lane_name(lane, mate)) for lane in LANES)
            for mate in MATES
        ]
        start_time = time.monotonic()
        job_id = pool.run_command(
            *("map", "--detach", f"--parent={options.parent}", f"--clones={options.clones}"),
            *(f"--input={paths}" for paths in lanes),
            *("--sort", "--mark-duplicates", f"--output={storage.get_name(OUTPUT_NAME)}"),
            f"--reference={storage.get_name(self._fasta_path.name)}",
            f"--report={storage.get_name('report.json')}",
            *options.map_option,
        ).strip()
        pool.run_command("wait", job_id)
        job_seconds = time.monotonic() - start_time
        report = json.loads(run_script(storage.format_read_command("report.json")))
        self._reference["output_bytes"] = storage.read_size(OUTPUT_NAME)
        return {
            "job_seconds": job_seconds,
            "output_bytes": self._reference["output_bytes"],
            "report": {key: value for key, value in report.items() if not isinstance(value, list)},
        }

    def _check_output(self) -> JsonObject:
        expected = self._get_reference("digest", "genome-digest") | {"inversion_count": 0}
        read_command = self._storage.format_read_command(OUTPUT_NAME)
        digest: JsonObject = json.loads(
            run_script(f"{read_command} | digest_alignments {self._fasta_path}")
        )
        if digest | expected != digest:
            raise BenchmarkError(f"{OUTPUT_NAME} has the digest {digest}, expected {expected}")
        return digest
