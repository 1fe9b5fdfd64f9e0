"""Fixtures for the tests that need a local pool. They need root and a finished build."""

import contextlib
import os
import re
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
LOG_OFFSETS_KEY = pytest.StashKey[dict[Path, int]]()
# The caller's settings would change what the tests run, or send their requests to other machines.
FOREIGN_VARIABLE_PATTERN = re.compile(
    r"(?i:.*_proxy)|(AWS|MINIO|SLURM|APPTAINER|SINGULARITY|ETCDCTL|ETCD)_.*|LD_PRELOAD|TMPDIR"
    r"|FLOCKFORK_(ASSUME_INDEPENDENT|CLONE_HOSTS|POOL|SOCKET)"
)
FIXED_VARIABLES = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "BLAST_USAGE_REPORT": "false",
    "LANG": "C.UTF-8",
    "MINIO_UPDATE": "off",
    "REF_PATH": "/nonexistent",
}

_running_pools: list[LocalPool] = []


def pytest_configure() -> None:
    for name in list(filter(FOREIGN_VARIABLE_PATTERN.fullmatch, os.environ)):
        del os.environ[name]
    os.environ.update(FIXED_VARIABLES)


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


@pytest.fixture(autouse=True)
def end_commands_of_test() -> Iterator[None]:
    """Ends what a test has started on the pools of wider fixtures, which are set up before it."""
    with contextlib.ExitStack() as stack:
        for local_pool in _running_pools:
            stack.enter_context(local_pool.scope_commands())
        yield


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


def _list_log_paths() -> Iterator[Path]:
    for local_pool in _running_pools:
        yield from sorted(local_pool.directory.glob("host*/log"))[:LOG_HOST_LIMIT]


@pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
def pytest_runtest_setup(item: pytest.Item) -> None:
    item.stash[LOG_OFFSETS_KEY] = {path: path.stat().st_size for path in _list_log_paths()}


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]  # pluggy has no annotations.
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    """Adds the last lines that each daemon has logged during a failed test to its report."""
    report = (yield).get_result()
    if not report.failed:
        return
    offsets = item.stash.get(LOG_OFFSETS_KEY, dict[Path, int]())
    for log_path in _list_log_paths():
        offset = offsets.get(log_path, 0)
        if lines := log_path.read_bytes()[offset:].decode(errors="replace").splitlines():
            report.sections.append((str(log_path), "\n".join(lines[-LOG_TAIL_LINE_COUNT:])))
