"""Fixtures for the tests that need a local pool. They need root and a finished build."""

import contextlib
import os
import tempfile
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest
from containers import Site
from file_views import ViewPool, run_view_pool
from local_pool import FLOCKFORK_PATH, LocalPool
from map_jobs import build_indexes

LOG_TAIL_LINE_COUNT = 25
LOG_HOST_LIMIT = 12

_running_pools: list[LocalPool] = []


@contextlib.contextmanager
def _run_pool(
    host_count: int, flockfork_path: Path = FLOCKFORK_PATH, **options: Any
) -> Iterator[LocalPool]:
    # pytest's tmp_path is private to one user, and can exceed the length of a socket address.
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        Path(directory).chmod(0o755)
        local_pool = LocalPool(Path(directory), flockfork_path)
        _running_pools.append(local_pool)
        try:
            local_pool.start_pool(host_count, **options)
            yield local_pool
        finally:
            _running_pools.remove(local_pool)
            local_pool.stop_pool()


def _provide_pool_factory() -> Iterator[Callable[..., LocalPool]]:
    with contextlib.ExitStack() as stack:
        yield lambda host_count, **options: stack.enter_context(_run_pool(host_count, **options))


@pytest.fixture
def create_pool() -> Iterator[Callable[..., LocalPool]]:
    """A function with the arguments of LocalPool.start_pool. Its pools end with the test."""
    yield from _provide_pool_factory()


@pytest.fixture(scope="module")
def create_module_pool() -> Iterator[Callable[..., LocalPool]]:
    """Like create_pool, for pools that end with the module."""
    yield from _provide_pool_factory()


@pytest.fixture(scope="session")
def run_pool() -> Callable[..., contextlib.AbstractContextManager[LocalPool]]:
    """Like create_pool, for fixtures of a wider scope: the function returns a context manager."""
    return _run_pool


@pytest.fixture(scope="session")
def shared_pool() -> Iterator[LocalPool]:
    """Five hosts for tests that inject no fault. It also lists the forks of earlier tests."""
    with _run_pool(5) as local_pool:
        yield local_pool


@pytest.fixture(scope="session")
def site(shared_pool: LocalPool) -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="flockfork-site-", dir="/tmp") as directory:
        yield Site(shared_pool, Path(directory))


@pytest.fixture(scope="session")
def view_pool() -> Iterator[ViewPool]:
    """Like shared_pool, but each of its four hosts has a directory of its own."""
    with run_view_pool(_run_pool, 4) as pool:
        yield pool


@pytest.fixture
def view(view_pool: ViewPool, tmp_path: Path) -> ViewPool:
    return view_pool.create_subdirectory(tmp_path.name)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    if "FLOCKFORK_EMULATED" not in os.environ:
        items[:] = [item for item in items if not item.get_closest_marker("emulated_only")]


@pytest.fixture(scope="session")
def index_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The indexes of the aligners that the tests of `flockfork map` run."""
    directory = tmp_path_factory.mktemp("indexes")
    build_indexes(directory)
    return directory


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]  # pluggy has no annotations.
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    """Adds the end of each daemon's log to the report of a failed test."""
    report = (yield).get_result()
    if not report.failed:
        return
    for local_pool in _running_pools:
        for log_path in sorted(local_pool.directory.glob("host*/log"))[:LOG_HOST_LIMIT]:
            lines = log_path.read_text(errors="replace").splitlines()
            report.sections.append((str(log_path), "\n".join(lines[-LOG_TAIL_LINE_COUNT:])))
