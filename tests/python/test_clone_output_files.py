"""A clone of flockfork.fork completes the files that it leaves open, as a plain run does."""

import sys
import textwrap

import pytest

PRELUDE = """
import functools, io, os, pathlib, subprocess, time
import flockfork
from pytest import raises

fork = functools.partial(flockfork.fork, 1, timeout=60, max_attempts=1)
"""


@pytest.fixture
def run_script(shared_pool, tmp_path):
    return lambda script: shared_pool.run_command(
        "run", "--", "env", "-C", tmp_path, sys.executable, "-c", PRELUDE + textwrap.dedent(script)
    )


@pytest.mark.parametrize("call", ["commit_result(b'')", "commit_result_file(io.BytesIO())"])
def test_files_have_their_data_at_the_commit(run_script, call):
    run_script(f"""
        import ctypes, gzip
        with fork() as cluster:
            if cluster.is_clone:
                (table := open("table", "w")).write("rows")
                (archive := gzip.open("archive", "wb")).write(b"rows")
                libc = ctypes.CDLL(None)
                libc.fopen.restype = ctypes.c_void_p
                libc.fputs(b"rows", ctypes.c_void_p(libc.fopen(b"stdio", b"w")))
                cluster.{call}
                while not os.path.exists("checked"):
                    time.sleep(0.01)
                table.write(" and more")
            else:
                cluster.join_clones()
                texts = [pathlib.Path(name).read_text() for name in ("table", "stdio")]
                with raises(EOFError):  # An empty file would read without an error.
                    gzip.open("archive").read()
                pathlib.Path("checked").touch()
        assert texts == ["rows", "rows"]
        while pathlib.Path("table").read_text() != "rows and more":
            time.sleep(0.01)
    """)


def test_clone_commits_nothing_if_a_file_cannot_be_written(run_script):
    run_script("""
        import resource
        with raises(flockfork.CloneFailedError), fork() as cluster:
            if cluster.is_clone:
                (table := open("table", "w")).write("rows")
                resource.setrlimit(resource.RLIMIT_FSIZE, (1, 1))
                cluster.commit_result(b"")
    """)


def test_hdf5_file_of_which_only_a_dataset_is_held(run_script):
    run_script("""
        import h5py
        with fork() as cluster:
            if cluster.is_clone:
                depths = h5py.File("depths", "w").create_dataset("depths", data=[1, 2])
        assert list(h5py.File("depths")["depths"]) == [1, 2]
    """)


def test_standard_input_of_a_subprocess(run_script):
    run_script("""
        os.mkfifo("output")
        with fork() as cluster:
            if cluster.is_clone:
                child = subprocess.Popen("exec cat >output", shell=True, stdin=subprocess.PIPE)
                child.stdin.write(b"rows")
                ended_child = subprocess.Popen("true", stdin=subprocess.PIPE)
                ended_child.wait()
                ended_child.stdin.write(b"unread")
            else:
                assert pathlib.Path("output").read_text() == "rows"
    """)


@pytest.mark.parametrize("module", ["dbm.ndbm", "dbm.dumb"])
def test_shelf_with_changed_entries(run_script, module):
    run_script(f"""
        import shelve, dbm.dumb, {module}
        inherited = shelve.Shelf(dbm.dumb.open("inherited"), writeback=True)
        inherited["count"] = 1
        with fork() as cluster:
            if cluster.is_clone:
                shelf = shelve.Shelf({module}.open("counts", "c"), writeback=True)
                shelf.setdefault("counts", []).extend(range(1000))
                cluster.wait_barrier()
            else:
                inherited["count"] = 2
                inherited.close()
                cluster.wait_barrier()
        assert shelve.Shelf({module}.open("counts", "r"))["counts"] == list(range(1000))
        assert shelve.Shelf(dbm.dumb.open("inherited"))["count"] == 2
    """)


def test_tar_stream(run_script):
    run_script("""
        import tarfile
        with fork() as cluster:
            if cluster.is_clone:
                archive = tarfile.open("archive", "w|gz")
                archive.addfile(tarfile.TarInfo("member"), io.BytesIO())
        assert tarfile.open("archive").getnames() == ["member"]
    """)


def test_thread_that_is_blocked_on_a_pipe_delays_no_commit_or_exit(run_script):
    run_script("""
        import fcntl, select, threading
        with fork() as cluster:
            if cluster.is_clone:
                fcntl.flock(lock := os.open("lock", os.O_CREAT | os.O_RDONLY), fcntl.LOCK_EX)
                pipe = os.fdopen(os.pipe()[1], "wb")
                threading.Thread(target=pipe.write, args=[bytes(1 << 20)], daemon=True).start()
                while select.select([], [pipe], [], 0)[1]:
                    time.sleep(0.01)
                cluster.commit_result(b"")
        fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_EX)  # Waits for the clone's exit.
    """)


def test_file_that_another_thread_closes_during_the_commit(run_script):
    run_script("""
        class ClosingFile(io.TextIOWrapper):
            def flush(self):  # As if another thread had closed it after the search.
                self.buffer.close()
                super().flush()
        with fork() as cluster:
            if cluster.is_clone:
                file = ClosingFile(open("output", "wb"))
                cluster.commit_result(b"")
    """)


def test_pipe_of_a_closed_event_loop(run_script):
    run_script("""
        import asyncio
        with fork() as cluster:
            if cluster.is_clone:
                child = asyncio.run(asyncio.create_subprocess_exec("cat", stdin=subprocess.PIPE))
    """)


def test_inherited_shelf_is_not_written(run_script):
    run_script("""
        import dbm.ndbm, shelve
        with shelve.Shelf(dbm.ndbm.open("counts", "c")) as shelf:
            shelf["count"] = 1
        shelf = shelve.Shelf(dbm.ndbm.open("counts", "r"), writeback=True)
        with fork() as cluster:
            if cluster.is_clone:
                print(shelf["count"], file=(output := open("output", "w")))
                cluster.commit_result(b"")
    """)


@pytest.mark.parametrize("module", ["dbm.ndbm", "dbm.dumb"])
def test_own_read_only_shelf_fails_no_commit_or_exit(run_script, module):
    run_script(f"""
        import shelve, {module}
        with shelve.Shelf({module}.open("counts", "c")) as shelf:
            shelf["count"] = 1
        for commits in (False, True):
            with fork() as cluster:
                if cluster.is_clone:
                    shelf = shelve.Shelf({module}.open("counts", "r"), writeback=True)
                    print(shelf["count"], commits, file=(output := open("output", "w")))
                    if commits:
                        cluster.commit_result(b"")
            assert pathlib.Path("output").read_text() == f"1 {{commits}}\\n"
    """)


def test_compressor_and_c_stream_on_pipes(run_script):
    run_script("""
        import ctypes, gzip
        os.mkfifo("gzip"), os.mkfifo("stdio")
        with fork() as cluster:
            if cluster.is_clone:
                (archive := gzip.open("gzip", "wt")).write("rows")
                libc = ctypes.CDLL(None)
                libc.fopen.restype = ctypes.c_void_p
                libc.fputs(b"rows", ctypes.c_void_p(libc.fopen(b"stdio", b"w")))
            else:
                files = [gzip.open("gzip", "rt"), open("stdio")]
                assert [file.read() for file in files] == ["rows", "rows"]
    """)


def test_clones_with_one_process_id_do_not_share_a_file_named_after_it(run_script):
    run_script("""
        import pickle, tempfile, threading
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        path = pathlib.Path(f"scratch.{os.getpid()}")
        (directory := pathlib.Path(f"job.{os.getpid()}")).mkdir()
        def write_files(clone_id, inherited_open=open):
            for _ in range(2):
                pathlib.Path(f"{path}.{clone_id}").write_text("own")
            open(f"{path}.lock", "w").close()
            (directory / "marker").write_text("shared")
            with open(f"{path}.log", "a") as log:
                log.write("x")
            assert pickle.loads(pickle.dumps(inherited_open)) is open
            tempfile.NamedTemporaryFile(dir=directory).close()
            opener = functools.partial(os.open, mode=0o600)
            for file in (
                open(f"{path}.{clone_id}.a", "w", opener=opener),
                open(f"{path}.{clone_id}.b", "w", **{"opener": lambda *both: opener(*both)}),
                functools.partial(open, opener=opener)(f"{path}.{clone_id}.c", "w"),
            ):
                assert os.fstat(file.fileno()).st_mode & 0o777 == 0o600
                os.unlink(file.name)
            try:
                for _ in range(2):
                    with open(path, "w", **{"encoding": "ascii"}) as file:
                        os.close(os.open(path, os.O_CREAT | os.O_WRONLY))  # This is no opener.
                        file.write(str(clone_id))
                return True
            except FileExistsError as error:
                assert "named after the process ID" in str(error)
                return False
        for _ in range(2):  # The file of an earlier fork is no collision.
            with flockfork.fork(2, timeout=60, max_attempts=1) as cluster:
                if cluster.is_clone:
                    cluster.commit_result(bytes([write_files(cluster.member_id)]))
            writer_ids = [index for index in (1, 2) if cluster.read_result(index)[0]]
            assert writer_ids == [int(path.read_text())]
        assert pathlib.Path(f"{path}.log").read_text() == "xxxx"
    """)


def test_os_open_from_the_same_call_site_keeps_a_file_named_after_the_process_id(run_script):
    run_script("""
        import threading
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        path = pathlib.Path(f"scratch.{os.getpid()}")
        with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
            if cluster.is_clone:
                calls = (open, "w"), (os.open, os.O_CREAT | os.O_WRONLY)
                file, _ = [function(path, mode) for function, mode in calls]
                with file:
                    file.write("rows")
                cluster.commit_result(path.read_bytes())
        assert cluster.read_result(1) == b"rows"
    """)
