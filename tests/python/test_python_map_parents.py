"""flockfork.map in the kinds of parent in which multiprocessing works."""

import re
import sys
import textwrap

import pytest
from local_pool import wait_until

PRELUDE = """
import functools, logging, multiprocessing, os, sys, threading, time
import flockfork
from pytest import raises

map_items = functools.partial(flockfork.map, clone_count=2, queue_timeout=60, timeout=60)

def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
"""


@pytest.fixture(scope="module")
def pool(create_module_pool):
    return create_module_pool(3)


@pytest.fixture
def run_script(pool, tmp_path):
    def run(script):
        command = ["env", "-C", tmp_path, "OMP_NUM_THREADS=2", sys.executable, "-c"]
        return pool.run_command("run", "--", *command, PRELUDE + textwrap.dedent(script)).stdout

    return run


def get_last_fork_id(pool):
    return max(fork["fork_id"] for fork in pool.read_json("forks"))


def read_last_log(pool):
    fork_id = get_last_fork_id(pool)
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
    result = pool.run_command("logs", fork_id)
    return result.stdout + result.stderr


def test_other_threads_do_not_act_in_clones(run_script):
    run_script("""
        import concurrent.futures
        os.mkdir("pids")
        def record_pid():
            while True:
                os.makedirs(f"pids/{os.getpid()}", exist_ok=True)
        def count_threads(_):
            time.sleep(0.1)
            return threading.active_count()
        start_thread(record_pid)
        assert map_items(count_threads, range(2)) == [1, 1]
        executor = concurrent.futures.ThreadPoolExecutor(2)
        assert list(executor.map(map_items, [count_threads] * 2, [[0], [0]])) == [[1], [1]]
        assert os.listdir("pids") == [str(os.getpid())]
    """)


def test_immortal_objects_do_not_make_map_freeze_the_parent(run_script):
    run_script("""
        import gc
        count_frozen_objects = gc.get_freeze_count
        gc.get_freeze_count = lambda: count_frozen_objects() + 375  # As in Python 3.12.
        assert map_items(abs, [-1]) == [1]
        assert any(entry is globals() for entry in gc.get_objects())
    """)


def test_fork_warning_is_no_error(run_script):
    run_script("""
        import posix, warnings
        def fork_like_python_3_15():
            if pid := os.fork():
                message = f"This process (pid={os.getpid()}) is multi-threaded, use of fork() may"
                warnings.warn(message, DeprecationWarning, stacklevel=2)
            return pid
        posix.fork = fork_like_python_3_15
        warnings.simplefilter("error", DeprecationWarning)
        assert map_items(abs, [-1]) == [1]
        with raises(DeprecationWarning):
            if posix.fork() == 0:
                os._exit(0)
    """)


def test_locks_of_other_threads_are_free_in_clones(run_script):
    run_script("""
        import pathlib, select
        barrier, parent_pid = threading.Barrier(3), os.getpid()
        handler, array = logging.StreamHandler(), multiprocessing.Array("b", [1])
        logging.root.addHandler(handler)
        def block_in_parent():
            if os.getpid() == parent_pid:
                barrier.wait()
                threading.Event().wait()
        def hold_locks():
            with handler.lock, array.get_lock():
                block_in_parent()
        pathlib.Path("slow.py").write_text("import __main__; __main__.block_in_parent(); value = 7")
        start_thread(__import__, "slow")
        start_thread(hold_locks)
        read_fd, write_fd = os.pipe()
        writer = open(write_fd, "wb")
        start_thread(writer.write, bytes(1 << 20))
        select.select([read_fd], [], [])
        barrier.wait()
        def use_locks(_):
            import slow
            with raises(OSError):
                logging.warning("from a clone")
                writer.write(bytes(1 << 20))
            return slow.value * array[0]
        assert map_items(use_locks, [0]) == [7]
        os._exit(0)
    """)


def test_fork_hooks_run_and_generators_differ_between_clones(run_script):
    run_script("""
        import random, ssl
        calls, tokens = [], []
        os.register_at_fork(after_in_parent=lambda: calls.append("parent"))
        os.register_at_fork(after_in_child=lambda: calls.append(os.getpid()))
        ssl.RAND_bytes(8)
        flockfork.register_clone_hook(lambda _: tokens.extend([random.random(), ssl.RAND_bytes(8)]))
        def get_tokens(_):
            assert calls[-1] == os.getpid()
            os.makedirs(str(os.getpid()), exist_ok=True)
            while len(os.listdir()) < 2:
                time.sleep(0.01)
            return tokens
        first, second = map_items(get_tokens, range(2), min_clone_count=2)
        assert len({*first, *second}) == 4 and calls == ["parent"]
    """)


def test_log_handlers_write_to_the_log_of_the_clone(run_script, pool):
    run_script("""
        import pathlib, queue
        from logging import FileHandler, handlers
        records = queue.Queue()
        handlers.QueueListener(records, FileHandler("listener")).start()
        all_handlers = [FileHandler(mode, mode) for mode in ("a", "w", "x", "a+", "w+")] + [
            FileHandler("delayed", "w", delay=True),
            handlers.RotatingFileHandler("rotating", maxBytes=1, backupCount=5),
            handlers.TimedRotatingFileHandler("timed", "S", interval=0),
            handlers.WatchedFileHandler("watched"),
            handlers.MemoryHandler(100, target=FileHandler("memory")),
            handlers.QueueHandler(records),
        ]
        loggers = [logging.getLogger(str(index)) for index in range(len(all_handlers))]
        for logger, handler in zip(loggers, all_handlers):
            logger.addHandler(handler)
        read_files = lambda: {path: path.read_text() for path in pathlib.Path().iterdir()}
        expected_files = read_files()
        map_items(lambda logger: logger.warning("<%s>", logger.name), loggers, clone_count=1)
        assert read_files() == expected_files
    """)
    log = read_last_log(pool)
    assert [log.count(f"<{index}>") for index in range(11)] == [1] * 11


def test_buffered_text_is_neither_lost_nor_repeated(run_script, pool):
    output = run_script("""
        import contextlib, ctypes, gc, io
        files = [open(mode, mode) for mode in ("a", "w", "a+", "w+")]
        for file in (*files, sys.stdout):
            file.write("<parent>")
        gc.collect()
        with contextlib.redirect_stdout(io.StringIO()) as redirected:
            map_items(print, range(3))
        assert redirected.getvalue() == "0\\n1\\n2\\n"
        def write_text(_):
            for file in (files[0], files[2], sys.stdout):
                file.write("<clone>")
            ctypes.CDLL(None).printf(b"<clone>")
        map_items(write_text, [0])
        for file in files:
            file.close()
            assert open(file.name).read() == "<parent>"
    """)
    log = read_last_log(pool)
    assert (output, log.count("<parent>"), log.count("<clone>")) == ("<parent>", 0, 4)


def test_output_that_cannot_reach_the_parent_fails(run_script):
    run_script("""
        import csv, gzip, numpy, tempfile
        queue = multiprocessing.Queue()
        queue.put("from the parent")
        for write in [
            open("text", "w").write, csv.writer(open("table", "w+")).writerow, queue.put,
            gzip.open("text.gz", "wt").write, tempfile.TemporaryFile("w+").write,
            multiprocessing.SimpleQueue().put,
        ]:
            with raises(OSError) as failure:
                map_items(write, ["x"])
            assert not isinstance(failure.value, flockfork.FlockforkError), failure.value
        for array in (multiprocessing.Array("b", 1), numpy.memmap("array", mode="w+", shape=1)):
            array[0] = 7
            assert map_items(array.__getitem__, [0]) == [7]
            with raises(flockfork.CloneFailedError, match="shared memory"):
                map_items(lambda index: array.__setitem__(index, 1), [0], max_attempts=1)
    """)


@pytest.mark.parametrize("setup", [
    "libc.fopen.restype = ctypes.c_void_p; file = ctypes.c_void_p(libc.fopen(b'out', b'w'));"
    "write = lambda: libc.fputs(b'x', file)",
    "file = tarfile.open('out', 'w|gz'); write = lambda: file.addfile(tarfile.TarInfo('x'))",
    "file = zipfile.ZipFile('out', 'w', zipfile.ZIP_DEFLATED).open('member', 'w');"
    "write = functools.partial(file.write, b'x')",
    "file = type('Writer', (io.BufferedWriter,), {})(io.FileIO('out', 'w'));"
    "write = lambda: file.write(b'x')",
    *(
        f"file = pysam.AlignmentFile('out', '{mode}', header=dict(SQ=[dict(SN='a', LN=9)]));"
        "record = pysam.AlignedSegment(file.header); record.query_name = 'read';"
        "write = functools.partial(file.write, record)"
        for mode in ("w", "wb")
    ),
    "file = type('Writer', (), dict.fromkeys(['write', 'flush', 'close']))();"
    "file.output, file.data, file.offset = open('out', 'wb'), bytearray(9), 0;"
    "write = lambda: setattr(file, 'offset', file.offset + 1)",
    "import h5py; data = h5py.File('out', 'w').create_dataset('a', (9,));"
    "write = lambda: data.__setitem__(0, 1)",
    "import zstandard; file = zstandard.open('out', 'wb'); write = lambda: file.write(b'x')",
], ids="stdio tarfile zipfile subclass sam bam offset hdf5 zstandard".split())
def test_write_into_the_buffer_of_a_library_fails(run_script, setup):
    run_script(f"""
        import ctypes, io, pysam, tarfile, zipfile
        libc = ctypes.CDLL(None)
        {setup}
        write()
        assert map_items(abs, [-1]) == [1]
        with raises(OSError, match="a clone cannot write"):
            map_items(lambda _: write(), [0])
    """)


def test_write_into_a_cpp_stream_fails(run_script, tmp_path):
    (tmp_path / "writer.cc").write_text("""
        #include <fstream>
        std::ofstream output("output");
        std::fstream* both = new std::fstream("writer.cc");
        extern "C" void write_output(int size) { output << std::string(size, 'x'); }
        extern "C" void write_both(int value) { *both << value; }
        extern "C" int read_both(int offset) { return both->seekg(offset).get(); }
    """)
    run_script("""
        import ctypes, subprocess
        subprocess.run("c++ -shared -fPIC writer.cc -o writer.so".split(), check=True)
        writer = ctypes.CDLL("./writer.so")
        writer.write_output(1)
        assert map_items(writer.read_both, [0, 9999], clone_count=1) == [10, -1]
        for write in (writer.write_output, writer.write_both):
            for size in (1, 100000):
                with raises(OSError, match="a clone cannot write"):
                    map_items(write, [size])
    """)


def test_stored_write_of_a_buffered_compressor_fails(run_script):
    run_script("""
        import gzip, io
        class BufferedGzipFile(gzip.GzipFile):  # As in Python 3.12.
            def write(self, data):
                return self._buffer.write(data)
        file = BufferedGzipFile("out", "wb")
        file._buffer = io.BufferedWriter(io.BytesIO())
        with raises(OSError, match="a clone cannot write"):
            map_items(file.write, [b"x"])
    """)


def test_stored_methods_and_the_buffer_of_a_replaced_stdout_reach_the_parent(run_script):
    run_script("""
        import contextlib, csv, io
        class Tee:
            text = ""
            def write(self, text):
                self.text += text
        def write_rows(stream):
            with contextlib.redirect_stdout(stream):
                writer = csv.writer(sys.stdout, lineterminator=";")
                def write_row(index):
                    writer.writerow([index])
                    if hasattr(stream, "buffer"):
                        sys.stdout.buffer.write(b"b")
                    print("t", end="")
                map_items(write_row, range(2))
            return stream
        assert write_rows(Tee()).text == write_rows(io.StringIO()).getvalue() == "0;t1;t"
        assert write_rows(io.TextIOWrapper(io.BytesIO())).detach().getvalue() == b"0;bt1;bt"
        write_rows(open("rows", "w")).close()
        assert open("rows").read() == "0;bt1;bt"
    """)


def test_reads_through_several_buffers_give_the_bytes_of_the_parent(run_script):
    run_script("""
        import gzip, io
        with gzip.open("records", "wb") as file:
            file.write(b"".join(b"%07d\\n" % index for index in range(2000)))
        readers = [io.BufferedReader(gzip.open("records")) for _ in range(30)]
        def read_record(reader):
            reader.seek(1500 * 8)
            return reader.readline()
        assert {reader.readline() for reader in readers} == {b"0000000\\n"}
        assert set(map_items(read_record, readers)) == {b"0001500\\n"}
    """)


@pytest.mark.parametrize("second_fd", ["first.fileno()", "os.dup(first.fileno())"])
@pytest.mark.parametrize("used_names", ["first,", "second,", "first, second"])
def test_readers_of_one_descriptor_continue_as_in_the_parent(run_script, second_fd, used_names):
    run_script(f"""
        with open("table", "w") as file:
            file.writelines(f"{{index}}\\n" for index in range(9000))
        first = open("table", "rb")
        second = open({second_fd}, "rb", closefd=False)
        used_files = {used_names}
        for file in used_files:
            file.readline()
        read_rest = lambda _: [file.read() for file in used_files]
        assert flockfork.map(read_rest, [0], 1, timeout=60) == [read_rest(0)]
    """)


@pytest.mark.parametrize("mode", ["w+b", "wb"])
def test_detached_file_is_not_taken_for_empty(run_script, mode):
    run_script(f"""
        import numpy
        from pytest import raises
        file = open("depths", "{mode}")
        file.truncate(300 << 20)
        fd = file.fileno()
        def use_file(_):
            for call in (
                lambda: numpy.fromfile(file, "u1", 1), lambda: os.lseek(fd, 0, os.SEEK_END),
                lambda: os.pread(fd, 1, 0), lambda: open(f"/proc/self/fd/{{fd}}", "rb"),
            ):
                with raises(OSError):
                    call()
            return os.fstat(fd).st_size
        def use_file_in_nested_fork(_):
            return use_file(0), flockfork.map(use_file, [0], 1, timeout=60)[0]
        assert flockfork.map(use_file_in_nested_fork, [0], 1, timeout=60) == [(300 << 20,) * 2]
    """)


def test_unflushed_text_of_the_parent_is_readable(run_script):
    run_script("""
        file = open("text", "w+")
        file.write("unflushed")
        assert map_items(lambda _: (file.seek(0), file.read()), [0]) == [(0, "unflushed")]
    """)


def test_file_objects_around_older_descriptors_lose_no_write(run_script):
    run_script("""
        import gc, gzip, io, socket
        fd, connection = os.open("a", os.O_WRONLY | os.O_CREAT), socket.socket()
        raw_file, binary_file = open("b", "wb", buffering=0), open("c", "wb")
        map_items(abs, [0])
        for wrap_file, data, age_objects in [
            (lambda: os.fdopen(fd, "wb"), b"x", gc.collect),
            (lambda: connection.makefile("w"), "x", gc.collect),
            (lambda: gzip.GzipFile(fileobj=raw_file, mode="wb"), b"x", gc.collect),
            (lambda: io.TextIOWrapper(binary_file), "x", gc.freeze),
        ]:
            file = wrap_file()
            age_objects()
            with raises(OSError, match="a clone cannot write"):
                map_items(file.write, [data])
    """)


def test_compressed_file_that_another_thread_reads_raises(run_script):
    run_script("""
        import gzip, io
        with gzip.open("data.gz", "wb") as file:
            file.write(bytes(100))
        is_forking, has_moved = threading.Event(), threading.Event()
        class SlowFile(io.FileIO):
            def read(self, size):  # Holds the lock of the decoder's buffer.
                is_forking.wait()
                super().read(1)
                has_moved.set()
                threading.Event().wait()
        file = gzip.GzipFile(fileobj=SlowFile("data.gz"))
        start_thread(file.read, 1)
        os.register_at_fork(before=lambda: is_forking.set() or has_moved.wait())
        with raises(OSError, match="another thread of the parent moved the offset"):
            map_items(file.seek, [0], max_attempts=1)
        os._exit(0)
    """)


def test_read_of_a_file_for_appending_names_the_cause(run_script):
    run_script("""
        log = open("log", "a+")
        with raises(OSError, match="open for appending"):
            map_items(lambda _: log.seek(0) or log.read(), [0])
    """)


def test_multiprocessing_synchronization_fails_in_clones(run_script):
    run_script("""
        lock, event = multiprocessing.Lock(), multiprocessing.Event()
        semaphore, barrier = multiprocessing.Semaphore(2), multiprocessing.Barrier(2)
        value = multiprocessing.Value("i", 7)
        def check_refusal(function):
            with raises(OSError, match="a clone cannot use a multiprocessing"):
                function()
            with multiprocessing.Lock():
                return value.value
        functions = [
            lock.__enter__, event.set, event.is_set, event.wait, barrier.wait,
            lambda: semaphore.acquire(), lambda: semaphore.release(),
        ]
        assert map_items(check_refusal, functions) == [7] * len(functions)
        assert lock.acquire(False) and not event.is_set()
    """)


@pytest.mark.parametrize("lock", ["lock", "multiprocessing.Lock()"], ids=["kept", "dropped"])
def test_stored_acquire_of_a_multiprocessing_lock_fails(run_script, lock):
    run_script(f"""
        lock = multiprocessing.Lock()
        with raises(flockfork.CloneFailedError, match="shared memory"):
            map_items({lock}.acquire, [False], max_attempts=1)
    """)


def test_map_in_a_clone_with_acquired_multiprocessing_locks(run_script):
    run_script("""
        import types
        lock, progress_lock = multiprocessing.Lock(), multiprocessing.RLock()
        locks = types.SimpleNamespace(mp_lock=progress_lock)
        sys.modules["tqdm.std"] = types.SimpleNamespace(TqdmDefaultWriteLock=locks)
        lock.acquire(), progress_lock.acquire()
        def use_locks(value):
            with raises(OSError, match="a clone cannot use a multiprocessing"):
                lock.release()
            with progress_lock:
                return value
        assert map_items(use_locks, [7], max_attempts=1) == [7]
        with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
            if cluster.is_clone:
                assert map_items(use_locks, [7], clone_count=1, max_attempts=1) == [7]
    """)


def test_wait_for_an_absent_thread_fails(run_script):
    run_script("""
        import ctypes, queue, signal
        lock, requests = threading.Lock(), queue.Queue()
        lock.acquire()
        start_thread(threading.Event().wait)
        for wait in (lock.acquire, requests.get):
            with raises(OSError, match="deadlock"):
                map_items(wait, [True])
        lock_mutex, mutex = ctypes.CDLL(None).pthread_mutex_lock, ctypes.create_string_buffer(40)
        lock_mutex(mutex)
        with raises(flockfork.CloneFailedError):
            map_items(lock_mutex, [mutex], max_attempts=1)
        def wait_for_own_thread(seconds):
            threading.Timer(seconds, requests.put, [7]).start()
            return requests.get()
        assert map_items(wait_for_own_thread, [5]) == [7]
        def wait_for_signal(seconds):
            signal.signal(signal.SIGUSR1, lambda *_: lock.release())
            os.system(f"(sleep {seconds}; kill -USR1 {os.getpid()}) &")
            return lock.acquire()
        assert map_items(wait_for_signal, [5]) == [True]
    """)


def test_reader_with_threads_of_htslib_fails(run_script):
    run_script("""
        import pysam
        with pysam.AlignmentFile("a.bam", "wb", header=dict(SQ=[dict(SN="a", LN=9)])) as file:
            line = "r 0 a 1 0 1M * 0 0 A *".replace(" ", "\\t")
            file.write(pysam.AlignedSegment.fromstring(line, file.header))
        pysam.index("a.bam")
        plain, threaded = (pysam.AlignmentFile("a.bam", threads=count) for count in (1, 2))
        assert map_items(plain.count, ["a"]) == [1]
        for read in (threaded.count, lambda _: len(list(threaded))):
            with raises(ValueError, match="pysam file with threads"):
                map_items(read, ["a"])
        assert threaded.count("a") == 1
    """)


def test_inherited_executors_and_pools_do_not_hang(run_script):
    run_script("""
        from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
        threads, processes = ThreadPoolExecutor(1), ProcessPoolExecutor(1)
        workers = multiprocessing.Pool(1)
        compute_value = lambda executor: executor.submit(abs, -1).result(20)
        assert compute_value(threads) == compute_value(processes) == 1
        assert map_items(compute_value, [threads]) == [1]
        for call in (lambda: compute_value(processes), lambda: workers.apply_async(int).get(20)):
            with raises(OSError, match="a clone cannot use a multiprocessing"):
                map_items(lambda _: call(), [0])
    """)


def test_items_use_the_executor_whose_thread_has_called_map(run_script):
    run_script("""
        from concurrent.futures import ThreadPoolExecutor
        executor = ThreadPoolExecutor(4)
        list(executor.map(lambda barrier: barrier.wait(), [threading.Barrier(4)] * 4))
        sum_lengths = lambda reads: sum(executor.map(len, reads))
        assert executor.submit(map_items, sum_lengths, [["ACGT", "AC"], ["A"]]).result() == [6, 1]
    """)


def test_thread_of_an_item_wakes_the_parents_idle_event_loop(run_script):
    run_script("""
        import asyncio
        loop = asyncio.new_event_loop()
        def run_item(number):
            start_time = loop.time()
            call = asyncio.to_thread(lambda: time.sleep(0.1) or number)
            value = loop.run_until_complete(asyncio.wait_for(call, 30))
            assert loop.time() < start_time + 30, "only the timeout has woken the loop"
            return value
        assert run_item(1) == 1
        assert map_items(run_item, range(4)) == [0, 1, 2, 3]
        assert run_item(2) == 2
    """)


def test_item_cannot_read_a_stream_of_the_parents_idle_event_loop(run_script):
    run_script("""
        import asyncio, socket
        loop, (near, far) = asyncio.new_event_loop(), socket.socketpair()
        reader, writer = loop.run_until_complete(asyncio.open_connection(sock=near))
        read_line = lambda _: loop.run_until_complete(asyncio.wait_for(reader.readline(), 30))
        with raises(OSError) as error:
            map_items(read_line, [0])
        assert error.type is not TimeoutError
        far.send(b"line\\n")
        assert read_line(0) == b"line\\n"
    """)


def test_files_are_closed_everywhere_once_map_has_returned(run_script):
    run_script("""
        import fcntl, subprocess
        for mode in ["w", "w+"] * 5:
            with open("script", mode) as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                file.writelines(map_items(str, ["#!/bin/true"]))
            os.chmod("script", 0o755)
            subprocess.run("./script", check=True)
    """)


def test_untouched_shared_memory_stays_unallocated(run_script):
    run_script("""
        import mmap
        os.ftruncate(fd := os.memfd_create("buffer"), 32 << 20)
        memory = mmap.mmap(fd, 0)
        assert map_items(abs, [-1]) == [1] and os.fstat(fd).st_blocks == 0
    """)


def test_changes_beside_an_output_are_not_taken_for_writes(run_script):
    run_script("""
        import ctypes
        class Annotator:
            write = flush = close = None
        annotator, libc = Annotator(), ctypes.CDLL(None)
        annotator.output, annotator.count = open("annotations", "w"), 0
        libc.fopen.restype = ctypes.c_void_p
        libc.fputs(b"header", ctypes.c_void_p(libc.fopen(b"output", b"w")))
        def change_state(_):
            annotator.count += 1
            libc.fflush(None)
            return annotator.count
        assert map_items(change_state, [0]) == [1]
    """)


def test_event_loop_with_sockets_and_subprocess_pipes(run_script):
    run_script("""
        import asyncio
        from subprocess import PIPE
        async def run_parent():
            server = await asyncio.start_server(lambda _, peer: peer.write(b"x"), "127.0.0.1")
            reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
            child = await asyncio.create_subprocess_exec("cat", stdin=PIPE, stdout=PIPE)
            assert map_items(lambda n: asyncio.run(asyncio.sleep(0, n)), [1, 2]) == [1, 2]
            for file in (writer.get_extra_info("socket"), child.stdin.get_extra_info("pipe")):
                with raises(OSError):
                    map_items(lambda data: os.write(file.fileno(), data), [b"clone"])
            assert await reader.read(1) == b"x"
            assert await child.communicate(b"parent") == (b"parent", None)
        asyncio.run(run_parent())
    """)


@pytest.mark.parametrize("name", ["map", "imap"])
def test_initializer_runs_once_in_each_process_after_the_fork_hooks(run_script, name):
    run_script(f"""
        events = []
        os.register_at_fork(after_in_child=events.clear)
        values = flockfork.{name}(
            lambda _: list(events), range(50), 2, timeout=60, queue_timeout=60,
            initializer=lambda *arguments: events.append(arguments), initargs=(1, 2))
        assert list(values) == [[(1, 2)]] * 50 and events == []
    """)


def test_exception_of_the_initializer_is_raised_and_no_item_runs(run_script):
    run_script("""
        with raises(ValueError, match="invalid literal") as failure:
            map_items(os.mkdir, list("abcdef"), initializer=int, initargs=["text"])
        assert "the initializer failed in a clone" in str(failure.value.__cause__)
        assert os.listdir() == []
        with raises(TypeError, match="initializer=1 must be callable"):
            map_items(abs, [0], initializer=1)
    """)


@pytest.mark.parametrize("file", ["open('output', 'w')", "tempfile.NamedTemporaryFile('w')"])
def test_descriptor_of_a_redirected_stdout_raises(run_script, file):
    run_script(f"""
        import contextlib, subprocess, tempfile
        with {file} as output, contextlib.redirect_stdout(output):
            with raises(OSError, match="redirected sys.stdout"):
                map_items(lambda _: subprocess.call(["echo"], stdout=sys.stdout), [0])
    """)


def test_worker_processes_and_native_thread_pools(run_script):
    run_script("""
        import joblib, numpy, threadpoolctl
        from sklearn.cluster import KMeans
        points = numpy.repeat([[0.0] * 300, [1.0] * 300], 400, axis=0)
        def compute_values(_):
            labels = KMeans(2, n_init=1).fit_predict(points)
            values = joblib.Parallel(2)(joblib.delayed(abs)(n) for n in (-1, -2))
            return labels.sum(), (points @ points.T).sum(), values
        with multiprocessing.Pool(2) as workers:
            expected = compute_values(0)
            runtimes = {entry["internal_api"] for entry in threadpoolctl.threadpool_info()}
            assert runtimes == {"openblas", "openmp"}
            assert map_items(compute_values, range(2)) == [expected] * 2
            assert workers.map(abs, [-1]) == [1] and compute_values(0) == expected
    """)


def test_partly_read_files_continue_at_their_positions(run_script):
    run_script("""
        import gzip
        for open_file in (open, gzip.open):
            with open_file("lines", "wt") as file:
                file.write("first\\n" + "other\\n" * 9999)
            with open_file("lines", "rt") as file:
                file.readline()
                assert map_items(file.read, [-1]) == [file.read()] == ["other\\n" * 9999]
    """)


@pytest.mark.parametrize(
    "mode, buffering", [("rb", 0), ("rb", -1), ("r", -1), ("r+b", 0), ("r+b", -1), ("r+", -1)]
)
def test_file_whose_offset_the_parent_moves_fails_every_use(run_script, mode, buffering):
    run_script(f"""
        import numpy, pathlib, subprocess
        pathlib.Path("input").write_bytes(b"abc" * 99999)
        file = open("input", {mode!r}, {buffering})
        fd, write = file.fileno(), file.write
        if hasattr(file, "peek"):
            file.peek()
        initial_offset, parent_pid = os.lseek(fd, 0, os.SEEK_CUR), os.getpid()
        def wait_for_moved_offset():
            while os.getppid() == parent_pid and os.lseek(fd, 0, os.SEEK_CUR) == initial_offset:
                time.sleep(0.01)
        def use_file(is_nested):
            for call in (file.tell, file.fileno, lambda: file.read(1), lambda: file.seek(0)):
                with raises(OSError, match="moved the offset.*initializer"):
                    call()
            for call in (
                lambda: write(b"x" if "b" in {mode!r} else "x"),
                lambda: numpy.fromfile(file, numpy.uint8, 2),
                lambda: os.lseek(fd, 0, os.SEEK_CUR),
            ):
                with raises(OSError):
                    call()
            assert subprocess.run(["wc", "-c"], stdin=fd).returncode == 1
            return is_nested or map_items(use_file, [True])[0]
        start_thread(threading.Event().wait)
        os.register_at_fork(
            after_in_parent=lambda: os.getpid() == parent_pid and os.read(fd, 1),
            after_in_child=wait_for_moved_offset)
        assert map_items(use_file, [False]) == [True]
    """)


def test_repeat_map_finds_the_containers_of_the_parent_unchanged(run_script, pool):
    run_script("""
        import gc, socket
        rows, server = [(index,) * 30 for index in range(1 << 18)], socket.socket()
        gc.collect()
        for _ in range(2):
            map_items(abs, [0])
    """)
    read_last_log(pool)  # Waits for the end of the fork.
    assert int(re.findall(r"unchanged_bytes=(\d+)", pool.read_daemon_log("host0"))[-1]) > 64 << 20


def test_ignored_sigchld_and_a_failure_of_os_fork(run_script):
    run_script("""
        import signal
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        assert map_items(abs, [-1]) == [1]
        sys.addaudithook(lambda event, _: event == "os.fork" and 1 / 0)
        with raises(flockfork.FlockforkError, match=r"fork\\(2\\) failed"):
            map_items(abs, [-1])
    """)


def test_item_can_call_map(run_script):
    run_script("assert map_items(lambda n: map_items(abs, [n]), [-1]) == [[1]]")


def test_jupyter_kernel(run_script):
    run_script("""
        from jupyter_client.manager import start_new_kernel
        # The kernel gets only what a real host provides by default: the socket and the package.
        environment = {name: os.environ[name] for name in ("FLOCKFORK_SOCKET", "PYTHONPATH")}
        manager, client = start_new_kernel(env={**environment, "HOME": os.getcwd()})
        def execute_cell(code):
            texts = []
            def record_text(message):
                content = message["content"]
                texts.append(content.get("text") or content.get("data", {}).get("text/plain", ""))
            # By default, the kernel aborts a request that arrives just after an error.
            reply = client.execute_interactive(
                code, output_hook=record_text, timeout=60, stop_on_error=False)
            return reply["content"].get("ename") or "".join(texts)
        os.mkfifo("fifo")
        has_clone_exited = threading.Event()
        def interrupt_job():
            with open("fifo") as fifo:
                manager.interrupt_kernel()
                fifo.read()
            has_clone_exited.set()
        try:
            for code, expected in [
                ("import flockfork, logging, os, sys, time; logging.basicConfig()", ""),
                ("offset = 10", ""),
                ("flockfork.map(lambda n: n + offset, range(3))", "[10, 11, 12]"),
                ("print('parent'); flockfork.map(print, range(2));", "parent\\n0\\n1\\n"),
                ("flockfork.map(display, [7]);", "7"),
                ("flockfork.map(logging.warning, ['text']);", "WARNING:root:text\\n"),
                ("flockfork.map(lambda n: 1 / n, [0])", "ZeroDivisionError"),
                ("flockfork.map(lambda _: input(), [0])", "StdinNotImplementedError"),
                ("flockfork.map(lambda _: sys.stdout.name, [0])", "['stdout']"),
            ]:
                assert (actual := execute_cell(code)) == expected, (code, actual)
            start_thread(interrupt_job)
            code = "flockfork.map(lambda _: (open('fifo', 'w'), time.sleep(999)), [0])"
            assert execute_cell(code) == "KeyboardInterrupt"
            assert has_clone_exited.wait(60)
            assert execute_cell("flockfork.map(abs, [-1, -2])") == "[1, 2]"
        finally:
            manager.shutdown_kernel(now=True)
    """)
