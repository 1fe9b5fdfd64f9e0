"""Fixtures of the promise checker's tests."""

import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, LocalPool, get_guest_path

from promises.client import Client, stage_workload


@pytest.fixture(scope="module")
def create_client() -> Iterator[Callable[..., Client]]:
    """A function that returns a Client with an empty history, whose workload every user can run."""
    with tempfile.TemporaryDirectory() as root:
        Path(root).chmod(0o755)

        def create(pool: LocalPool, workload: str = "promise_workload", **variables: str) -> Client:
            directory = Path(tempfile.mkdtemp(dir=root))
            return Client(
                FLOCKFORK_PATH,
                stage_workload(get_guest_path(workload), BUILD_DIRECTORY / "lib", directory),
                directory / "history",
                pool.environment | variables,
            )

        yield create
