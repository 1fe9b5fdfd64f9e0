#!/usr/bin/env python3
"""Times the main job, from gzip FASTQ in shared storage to a marked CRAM there. See README.md.

Run it with equal options on all machines at once: with --host on each clone host, and without it on
the submitting host, which prints one JSON line for each result.
"""

import argparse
import json
import os
import shlex
import time
from pathlib import Path

from benchmark_pool import BenchmarkError, JsonObject, find_pool, round_floats
from job_inputs import DEFAULT_MEGABASE_COUNT, MATES, format_minimap2_command, generate_index
from plain_storage import PlainStorage, run_script
from reference.clone_host import run_clone_host
from reference.exchange import Exchange
from reference.time_table import describe_phases


def print_figures(case: str, figures: JsonObject) -> None:
    print(json.dumps(round_floats({"case": case, **figures})), flush=True)


class Submitter:
    def __init__(
        self, options: argparse.Namespace, exchange: Exchange, minimap2_command: list[str]
    ) -> None:
        self._options = options
        self._hosts: list[str] = options.hosts
        self._exchange = exchange
        self._storage = exchange.storage
        self._minimap2_command = minimap2_command
        self._fasta_path = Path(minimap2_command[-1]).with_suffix(".fa")
        self._input_names = [exchange.format_file_name(f"r{mate}.fq.gz") for mate in MATES]
        self._pool = find_pool()

    def run_benchmark(self) -> None:
        self._upload_input()
        floor_seconds = self._exchange.run_step("floor", self._hosts)
        digests = self._exchange.run_step("digest", self._hosts)
        rates = {host: digests[host]["record_count"] / floor_seconds[host] for host in self._hosts}

        parent = self._exchange.run_name
        program = [*self._minimap2_command, "{1}", "{2}"]
        self._pool.run_command("serve", parent, "--detach", "--", *program)
        jobs = [self._time_job(index) for index in range(1 + self._options.runs)]
        self._pool.run_command("remove-parent", parent)

        intervals_by_host = self._exchange.run_step("samples", self._hosts)
        record_count = sum(digest["record_count"] for digest in digests.values())
        for index, (report, start_time, end_time) in enumerate(jobs):
            job_hosts = {task["host"] for task in report["slices"]}
            compute_floor_seconds = record_count / sum(rates[host] for host in job_hosts)
            figures = {
                "job_seconds": end_time - start_time,
                "host_count": len(job_hosts),
                "compute_floor_seconds": compute_floor_seconds,
                "floor_ratio": (end_time - start_time) / compute_floor_seconds,
                **describe_phases(report, intervals_by_host, start_time, end_time),
                "report": {key: value for key, value in report.items() if key != "slices"},
            }
            print_figures("warm" if index > 0 else "cold", figures)
        print_figures("storage-floor", self._measure_storage())
        hash_sum = sum(digest["hash_sum"] for digest in digests.values()) % 2**64
        print_figures("check", self._check_outputs(hash_sum, record_count))

    def _format_output_name(self, job_index: int) -> str:
        return self._exchange.format_file_name(f"{job_index}.cram")

    def _upload_input(self) -> None:
        self._storage.upload_file(self._fasta_path)
        uploads = [(name, self._storage.start_upload(name)) for name in self._input_names]
        receipts_by_host = self._exchange.run_step("upload", self._hosts, uploads)
        for (name, upload_id), receipts in zip(uploads, zip(*receipts_by_host.values())):
            self._storage.complete_upload(name, upload_id, receipts)

    def _time_job(self, job_index: int) -> tuple[JsonObject, float, float]:
        """Returns the job's report, and the times of its start and its end."""
        get_name, output_name = self._storage.get_name, self._format_output_name(job_index)
        start_time = time.time()
        self._pool.run_command(
            *("map", f"--parent={self._exchange.run_name}", f"--clones={self._options.clones}"),
            *(f"--input={get_name(name)}" for name in self._input_names),
            *("--sort", "--mark-duplicates", f"--reference={get_name(self._fasta_path.name)}"),
            *(f"--output={get_name(output_name)}", "--report=report.json"),
            *self._options.map_option,
        )
        end_time = time.time()
        return json.loads(Path("report.json").read_text()), start_time, end_time

    def _measure_storage(self) -> JsonObject:
        """Times plain clients on all hosts, which read the input and then write the output."""
        input_sizes = {name: self._storage.read_size(name) for name in self._input_names}
        output_bytes = self._storage.read_size(self._format_output_name(0))
        read_seconds = self._exchange.run_step("read", self._hosts, [input_sizes, 0])
        write_seconds = self._exchange.run_step("write", self._hosts, [{}, output_bytes])
        return {
            "input_bytes": sum(input_sizes.values()),
            "read_seconds": max(read_seconds.values()),
            "output_bytes": output_bytes,
            "write_seconds": max(write_seconds.values()),
        }

    def _check_outputs(self, hash_sum: int, record_count: int) -> JsonObject:
        """Every output must be sorted, and have the records of plain minimap2."""
        expected = {"hash_sum": hash_sum, "record_count": record_count, "inversion_count": 0}
        commands_by_checksum = {}
        for job_index in range(1 + self._options.runs):
            command = self._storage.format_read_command(self._format_output_name(job_index))
            commands_by_checksum[run_script(f"{command} | sha256sum")] = command
        for command in commands_by_checksum.values():
            script = f"{command} | digest_alignments {shlex.quote(str(self._fasta_path))}"
            digest: JsonObject = json.loads(run_script(script))
            if digest | expected != digest:
                raise BenchmarkError(f"an output has the digest {digest}, expected {expected}")
        return digest | {"distinct_output_count": len(commands_by_checksum)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for this machine's files")
    parser.add_argument("--storage", type=PlainStorage, required=True, help="a directory or s3://")
    parser.add_argument("--run-name", required=True, help="must be new in --storage")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True)
    parser.add_argument("--host", help="this clone host's name in the pool and in --hosts")
    parser.add_argument("--clones", type=int, default=64)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--megabases", type=int, default=DEFAULT_MEGABASE_COUNT)
    parser.add_argument("--reads", type=int, default=200_000_000)
    parser.add_argument("--runs", type=int, default=3, help="warm jobs, after one cold job")
    parser.add_argument("--map-option", action="append", default=[])
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    index_path = generate_index(options.directory.resolve(), options.megabases)
    os.chdir(options.directory)
    exchange = Exchange(options.storage, options.run_name)
    minimap2_command = format_minimap2_command(index_path, options.threads)
    if options.host is None:
        Submitter(options, exchange, minimap2_command).run_benchmark()
    else:
        run_clone_host(exchange, options.hosts, options.host, minimap2_command, options.reads)


if __name__ == "__main__":
    main()
