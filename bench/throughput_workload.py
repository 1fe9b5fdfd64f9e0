"""The users, indexes and seeded jobs of throughput_benchmark.py."""

import itertools
import json
import os
import random
import subprocess
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

from job_inputs import format_minimap2_command, generate_index, generate_reads
from output_checksum import compute_record_checksum

MANIFEST_NAME = "workload.json"

# In order of popularity. No image serves two users, so the three indexes make four images.
USER_IDS_BY_INDEX = ((61001, 61002), (61003,), (61004,))


@dataclass(frozen=True)
class Lane:
    mate_paths: list[str]
    read_count: int
    checksum: str  # Of standalone minimap2's records.


@dataclass(frozen=True)
class User:
    user_id: int
    index_path: str
    popularity: float
    lanes: list[Lane]


@dataclass(frozen=True)
class Job:
    user: User
    lanes: list[Lane]

    def count_reads(self) -> int:
        return sum(lane.read_count for lane in self.lanes)


def _generate_lane(index_path: Path, read_count: int, seed: int) -> Lane:
    mate_paths = list(map(str, generate_reads(index_path, "ordinary", read_count, seed)))
    command = format_minimap2_command(index_path, os.cpu_count() or 1) + mate_paths
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        return Lane(mate_paths, read_count, compute_record_checksum(process))


def prepare_workload(
    directory: Path, megabase_count: int, lane_count: int, lane_read_count: int
) -> None:
    """Generates each index with `lane_count` lanes, aligns them, and writes the manifest."""
    users = []
    for rank, user_ids in enumerate(USER_IDS_BY_INDEX, start=1):
        index_path = generate_index(directory.resolve(), megabase_count, seed=rank)
        seeds = range(1, lane_count + 1)
        lanes = [_generate_lane(index_path, lane_read_count, seed) for seed in seeds]
        popularity = 1 / rank / len(user_ids)
        users += [User(user_id, str(index_path), popularity, lanes) for user_id in user_ids]
    (directory / MANIFEST_NAME).write_text(json.dumps(list(map(asdict, users))))


def load_users(directory: Path) -> list[User]:
    entries = json.loads((directory / MANIFEST_NAME).read_text())
    return [
        User(**entry | {"lanes": [Lane(**lane) for lane in entry["lanes"]]}) for entry in entries
    ]


def draw_jobs(users: list[User], max_lane_count: int, seed: int) -> Iterator[Job]:
    """Yields jobs that have k lanes with a probability proportional to 1/k."""
    generator = random.Random(f"jobs {seed}")
    lane_counts = range(1, max_lane_count + 1)
    while True:
        [user] = generator.choices(users, [user.popularity for user in users])
        [lane_count] = generator.choices(lane_counts, [1 / count for count in lane_counts])
        yield Job(user, generator.choices(user.lanes, k=lane_count))


def draw_arrival_seconds(jobs_per_hour: float, seed: int) -> Iterator[float]:
    generator = random.Random(f"arrivals {seed}")
    gaps = (generator.expovariate(jobs_per_hour / 3600) for _ in itertools.count())
    return itertools.accumulate(gaps)
