"""The Python package. Each test runs a parent script that asserts for itself."""

import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "python" / "read_depth.py"
GENOME_PATH = "/usr/share/doc/ragout/examples/H.Pylori/references/G27.fasta.gz"
PRELUDE = """
import contextlib, errno, functools, os, pickle, random, sys, tempfile, threading
import flockfork

fork = functools.partial(flockfork.fork, timeout=60, max_attempts=1)
map_items = functools.partial(flockfork.map, timeout=60)
imap_items = functools.partial(flockfork.imap, timeout=60)

def call_in_each_clone(function, clone_count):
    with fork(clone_count) as cluster:
        if cluster.is_clone:
            cluster.commit_result(pickle.dumps(function()))
    return [pickle.loads(cluster.read_result(clone_id)) for clone_id in cluster.clone_ids]

@contextlib.contextmanager
def expect_error(error_type, text=""):
    try:
        yield
    except error_type as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"{error_type} was not raised")
"""


@pytest.fixture
def run_python(shared_pool):
    return lambda *arguments: shared_pool.run_command(
        "run", "--", sys.executable, *arguments
    ).stdout


@pytest.fixture
def run_script(run_python):
    return lambda script: run_python("-c", PRELUDE + textwrap.dedent(script))


def test_messages_barrier_and_results(run_script):
    output = run_script("""
        print("before", end=" ")
        with fork(3) as cluster:
            if cluster.is_clone:
                source_id, data = cluster.receive_message()
                assert source_id == 0
                cluster.wait_barrier()
                cluster.commit_result(data * 2)
            else:
                with expect_error(TimeoutError):
                    cluster.receive_message(timeout=0.01)
                messages = {1: b"", 2: b"short", 3: random.randbytes(16 << 20)}
                for clone_id, data in messages.items():
                    cluster.send_message(clone_id, data)
                cluster.wait_barrier()
        assert list(cluster.clone_ids) == [1, 2, 3]
        for clone_id, data in messages.items():
            assert cluster.read_result(clone_id) == data * 2
            assert cluster.get_member(clone_id).state is flockfork.MemberState.SUCCEEDED
        assert cluster.read_result(2, offset=3, size=4) == b"rtsh"
        print("after")
    """)
    assert output == "before after\n"


def test_result_file_can_have_o_direct(run_script):
    run_script("""
        with fork(1) as cluster:
            if cluster.is_clone:
                cluster.commit_result_file(open(os.open(sys.executable, os.O_DIRECT), "rb", 0))
        assert cluster.read_result(1) == open(sys.executable, "rb").read()
    """)


def test_result_file_is_committed_from_its_position_and_only_once(run_script):
    run_script("""
        with fork(1) as cluster:
            if cluster.is_clone:
                with tempfile.TemporaryFile() as file:
                    file.write(b"0123456789" * 100_000)
                    file.seek(0)
                    file.read(4)
                    cluster.commit_result_file(file)
                with expect_error(flockfork.FlockforkError, f"[Errno {errno.EALREADY}]"):
                    cluster.commit_result(b"second")
                cluster.send_message(0, b"refused")
            else:
                assert cluster.receive_message(timeout=60) == (1, b"refused")
        assert cluster.read_result(1) == (b"0123456789" * 100_000)[4:]
    """)


@pytest.mark.parametrize("row_count", [100, 5000])
@pytest.mark.parametrize("newline", ["\n", "\r\n"], ids=["lf", "crlf"])
def test_result_file_has_the_text_after_an_iteration(run_script, tmp_path, row_count, newline):
    rows = "".join(f"gene{index}\n" for index in range(row_count))
    (tmp_path / "table").write_text("header\n" + rows, newline=newline)
    assert rows == run_script(f"""
        with fork(1) as cluster:
            if cluster.is_clone:
                file = open("{tmp_path}/table")
                next(file)
                cluster.commit_result_file(file)
        print(cluster.read_result(1).decode(), end="")
    """)


def test_result_file_can_be_a_codec(run_script, tmp_path):
    rows = "".join(f"gene{index}\n" for index in range(1000))
    (tmp_path / "table").write_text("header\n" + rows)
    assert rows == run_script(f"""
        import codecs
        with fork(1) as cluster:
            if cluster.is_clone:
                file = codecs.getreader("ascii")(open("{tmp_path}/table", "rb"))
                next(file)
                cluster.commit_result_file(file)
        print(cluster.read_result(1).decode(), end="")
    """)


def test_clone_completes_the_files_that_it_leaves_open(run_script, tmp_path):
    run_script(f"""
        import bz2, ctypes, gzip, h5py, lzma, pysam, xopen, zipfile, zstandard
        os.chdir("{tmp_path}")
        openers = dict(text=open, gzip=gzip.open, bz2=bz2.open, lzma=lzma.open)
        openers |= {{"xopen.gz": xopen.xopen, "zstd": zstandard.open}}
        with fork(1) as cluster:
            if cluster.is_clone:
                files = [opener(name, "at") for name, opener in openers.items()]
                for file in files:
                    file.write("rows")
                (bgzf_file := pysam.BGZFile("bgzf", "wb")).write(b"rows")
                archive, table = zipfile.ZipFile("zip", "w"), h5py.File("hdf5", "w")
                archive.writestr("member", "rows")
                table["values"] = [1, 2]
                bam = pysam.AlignmentFile("bam", "wb", text="@SQ\\tSN:a\\tLN:9\\n")
                record = "r 4 * 0 0 * * 0 0 A I".replace(" ", "\\t")
                bam.write(pysam.AlignedSegment.fromstring(record, bam.header))
                libc = ctypes.CDLL(None)
                libc.fopen.restype = ctypes.c_void_p
                libc.fputs(b"rows", ctypes.c_void_p(libc.fopen(b"stdio", b"w")))
        for name, opener in dict(openers, stdio=open, bgzf=gzip.open).items():
            assert opener(name, "rt").read() == "rows", name
        assert os.system("zstd --quiet --test zstd") == 0
        assert zipfile.ZipFile("zip").read("member") == b"rows"
        assert list(h5py.File("hdf5")["values"]) == [1, 2]
        assert [read.query_name for read in pysam.AlignmentFile("bam")] == ["r"]
    """)


def test_clone_fails_if_an_open_file_cannot_be_completed(run_script, tmp_path):
    run_script(f"""
        import resource
        with expect_error(flockfork.CloneFailedError), fork(1) as cluster:
            if cluster.is_clone:
                file = open("{tmp_path}/output", "w")
                file.write("rows")
                resource.setrlimit(resource.RLIMIT_FSIZE, (1, 1))
    """)


def test_result_file_can_be_a_buffered_pipe_or_a_decompressor(run_script):
    run_script("""
        import gzip, subprocess
        text = subprocess.check_output(["seq", "10000"])
        with fork(3) as cluster:
            if cluster.member_id == 1:
                file = subprocess.Popen(["seq", "10000"], stdout=subprocess.PIPE).stdout
            elif cluster.member_id == 3:
                file = subprocess.Popen(["seq", "10000"], stdout=subprocess.PIPE, text=True).stdout
            elif cluster.member_id == 2:
                compressed_file = tempfile.TemporaryFile()
                compressed_file.write(gzip.compress(text))
                compressed_file.seek(0)
                file = gzip.open(compressed_file)
            if cluster.is_clone:
                file.readline()
                cluster.commit_result_file(file)
        assert set(map(cluster.read_result, cluster.clone_ids)) == {text[2:]}
    """)


@pytest.mark.parametrize("clone_call, parent_call, expected", [
    ("send_message(0, b'x')", "receive_message", (1, b"x")),
    ("wait_barrier()", "wait_barrier", None),
])
def test_call_that_succeeds_during_an_interrupt_is_repeatable(
    run_script, clone_call, parent_call, expected
):
    run_script(f"""
        import signal
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        flockfork._library._SIGNAL_CHECK_INTERVAL_SECONDS = 60
        with fork(1) as cluster:
            if cluster.is_clone:
                cluster.receive_message()
                cluster.{clone_call}
                cluster.receive_message()
            else:
                def interrupt_and_release():
                    signal.raise_signal(signal.SIGALRM)
                    cluster.send_message(1, b"")
                with expect_error(KeyboardInterrupt):
                    threading.Timer(0.5, interrupt_and_release).start()
                    cluster.{parent_call}()
                assert cluster.{parent_call}(timeout=20) == {expected}
                cluster.send_message(1, b"")
    """)


def test_handle_is_refused_in_a_fork_child_and_in_the_wrong_role(run_script):
    run_script("""
        with fork(1) as cluster:
            if (pid := os.fork()) == 0:
                with expect_error(flockfork.FlockforkError, "inherited from another process"):
                    cluster.get_member(0)
                os._exit(0)
            assert os.waitpid(pid, 0)[1] == 0
            with expect_error(flockfork.FlockforkError, "can make this call"):
                cluster.join_clones() if cluster.is_clone else cluster.commit_result(b"")
    """)


def test_call_that_is_blocked_during_a_fork_continues_in_the_parent_only(run_script):
    run_script("""
        from concurrent.futures import ThreadPoolExecutor
        with fork(1) as first:
            if first.is_clone:
                first.send_message(0, first.receive_message()[1])
            else:
                reply = ThreadPoolExecutor().submit(first.receive_message)
                with fork(2) as second:
                    if second.is_clone:
                        assert reply.exception().errno in (errno.EPERM, errno.ECONNRESET)
                first.send_message(1, b"echo")
                assert reply.result() == (1, b"echo")
    """)


def test_errors_become_exceptions(run_script):
    run_script("""
        with expect_error(flockfork.TooFewHostsError):
            flockfork.fork(200, timeout=1)
        with expect_error(flockfork.FlockforkError, "clone_count=-1"):
            fork(-1)
        with expect_error(flockfork.CloneFailedError, "clone 2 failed"), fork(2) as cluster:
            assert cluster.member_id != 2
        with expect_error(flockfork.NoResultError):
            cluster.read_result(1)
    """)


def test_exception_in_the_parent_kills_the_clones(run_script):
    run_script("""
        with expect_error(KeyError), fork(2) as cluster:
            if cluster.is_clone:
                threading.Event().wait()
            raise KeyError
        assert cluster.join_clones(timeout=60) == 0
    """)


def test_interrupted_fork_raises_only_in_the_parent_and_leaves_no_clone(run_script, shared_pool):
    fork_id = run_script("""
        from flockfork._library import library
        fork_in_library = library.ff_fork_with_attributes
        def fork_with_pending_signal(options, attributes, handle):
            fork_in_library(options, attributes, handle)
            raise KeyboardInterrupt(library.ff_get_fork_id(handle).decode())
        library.ff_fork_with_attributes = fork_with_pending_signal
        parent_pid = os.getpid()
        try:
            fork(2)
        except KeyboardInterrupt as interrupt:
            print(interrupt, flush=True)
            if os.getpid() != parent_pid:
                threading.Event().wait(20)
    """).strip()
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == 1
    assert fork_id not in shared_pool.run_command("logs", fork_id, 1, check=False).stdout


def test_clones_reseed_and_run_hooks(run_script):
    run_script("""
        random.seed(1)
        hook_ids = []
        flockfork.register_clone_hook(hook_ids.append)
        values = call_in_each_clone(lambda: (random.random(), hook_ids), clone_count=3)
        assert [ids for _, ids in values] == [[1], [2], [3]] and not hook_ids
        assert len({value for value, _ in values} | {random.Random(1).random()}) == 4
        assert random.random() == random.Random(1).random()
    """)


def test_threaded_clones_keep_their_threads_and_reseed_generators(run_script):
    run_script("""
        import concurrent.futures, ctypes, ssl
        executor = concurrent.futures.ThreadPoolExecutor(1)
        parent_pid, gnutls = os.getpid(), ctypes.CDLL("libgnutls.so.30")
        os.register_at_fork(after_in_child=os.abort)
        def generate_tokens():
            buffer = ctypes.create_string_buffer(16)
            assert os.getpid() == parent_pid and gnutls.gnutls_rnd(0, buffer, 16) == 0
            worker_token = executor.submit(ssl.RAND_bytes, 16).result()
            return worker_token, ssl.RAND_bytes(16), buffer.raw, random.random(), tempfile.mktemp()
        generate_tokens()
        rows = [*call_in_each_clone(generate_tokens, clone_count=3), generate_tokens()]
        assert len({token for row in rows for token in row}) == 20, rows
    """)


def test_threaded_fork_with_unrecognized_openssl_needs_a_clone_hook(run_script, tmp_path):
    path = tmp_path / "embedded.so"
    options = ["-shared", "-Wl,-u,RAND_bytes,--exclude-libs,ALL", "-l:libcrypto.a"]
    subprocess.run(["cc", "-o", path, *options], check=True)
    # As in a build without file names, the generator's code cannot be located.
    path.write_bytes(path.read_bytes().replace(b"rands/drbg.c", bytes(len("rands/drbg.c"))))
    run_script(f"""
        import ctypes
        ctypes.CDLL("{tmp_path}/embedded.so")
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        with expect_error(OSError, "embedded.so; reseed it in a clone hook"):
            fork(1)
        flockfork.register_clone_hook(lambda clone_id: None)
        assert call_in_each_clone(os.getpid, clone_count=1) == [os.getpid()]
    """)


def test_clones_of_one_thread_run_at_fork_hooks(run_script):
    run_script("""
        lock, generator, buffer = threading.Lock(), random.Random(1), [os.urandom(8)]
        def reseed_and_unlock():
            generator.seed()
            lock.release()
        os.register_at_fork(after_in_child=lambda: 1 / 0)
        os.register_at_fork(before=lock.acquire, after_in_child=reseed_and_unlock)
        os.register_at_fork(after_in_child=buffer.clear)
        def generate_tokens():
            assert not lock.locked()
            return generator.random(), buffer.pop() if buffer else os.urandom(8), tempfile.mktemp()
        tempfile.mktemp()
        rows = [*call_in_each_clone(generate_tokens, clone_count=3), generate_tokens()]
        assert len({token for row in rows for token in row}) == 12, rows
    """)


def test_map_keeps_order_and_inherits_unpicklable_state(run_script):
    run_script("""
        state = {"lock": threading.Lock(), "squares": [n * n for n in range(100_000)]}
        def get_square(n):
            with state["lock"]:
                return state["squares"][n]
        assert map_items(get_square, iter(range(100_000)), clone_count=3) == state["squares"]
        assert map_items(get_square, [5], clone_count=64) == [25]
        assert map_items(get_square, []) == []
    """)


def test_map_raises_the_exception_of_the_first_failed_item(run_script):
    run_script("""
        try:
            map_items(lambda key: {0: 0, 1: 1}[key], range(6), clone_count=3)
        except KeyError as error:
            assert error.args == (2,) and "item 2 failed in a clone" in str(error.__cause__)
        else:
            sys.exit("KeyError was not raised")
        with expect_error(TypeError, "pickle"):
            map_items(lambda _: threading.Lock(), [0])
    """)


@pytest.mark.parametrize("error", [
    "StopIteration(7)", "SystemExit()", "ReadError('r1', 5)", "create_local_error()",
    "FileNotFoundError(2, 'missing', 'path')", "json.JSONDecodeError('invalid', 'text', 1)",
    "subprocess.CalledProcessError(returncode=1, cmd='false')",
    "smtplib.SMTPResponseException(550, 'refused')",
])
def test_map_raises_an_equal_exception(run_script, error):
    run_script(f"""
        import json, smtplib, subprocess
        class ReadError(Exception):
            def __init__(self, name, position):
                super().__init__(f"base {{position}} of {{name}}")
                self.position = position
        def create_local_error():
            class LocalError(KeyError):
                pass
            return LocalError(1)
        def raise_error(error):
            raise error
        expected = {error}
        try:
            map_items(raise_error, [expected])
        except BaseException as error:
            actual = error
        assert (type(actual), str(actual)) == (type(expected), str(expected))
        assert vars(actual) == vars(expected)
    """)


def test_exception_keeps_its_slots(run_script):
    run_script("""
        from pytest import raises
        class RecordError(Exception):
            __slots__ = ("line",)
        def raise_error(line):
            error = RecordError()
            error.line = line
            raise error
        assert raises(RecordError, map_items, raise_error, [7]).value.line == 7
    """)


def test_crash_is_reported_after_the_items_before_it(run_script):
    run_script("""
        import time
        def compute_value(index):
            time.sleep(2 if index == 0 else 0)
            return os._exit(1) if index == 1 else index
        values = []
        with expect_error(flockfork.CloneFailedError, "item 1 failed"):
            values.extend(imap_items(compute_value, range(2), 2, max_attempts=1))
        assert values == [0]
    """)


def test_map_raises_without_waiting_for_later_items(run_script):
    run_script("""
        def compute_inverse(number):
            return 1 / number if number >= 0 else threading.Event().wait()
        with expect_error(ZeroDivisionError):
            map_items(compute_inverse, [2, 1, 0, -1, -2], clone_count=2)
    """)


def test_map_names_the_item_that_crashes_its_clone(run_script):
    run_script("""
        with expect_error(flockfork.CloneFailedError, "item 3 failed"):
            map_items(lambda number: number == 3 and os._exit(1), range(6), clone_count=2)
    """)


def test_map_gives_the_remaining_items_to_the_free_clone(run_script):
    run_script("""
        directory = tempfile.TemporaryDirectory()
        def wait_for_next_item(index):
            os.makedirs(f"{directory.name}/{index}", exist_ok=True)
            while index == 0 and not os.path.exists(f"{directory.name}/1"):
                pass
            return index
        values = map_items(wait_for_next_item, range(50), clone_count=2, processes_per_clone=1)
        assert values == list(range(50))
    """)


def test_imap_yields_values_while_later_items_run(run_script):
    run_script("""
        values = imap_items(lambda n: n if n < 5 else threading.Event().wait(), range(9), 2)
        assert [next(values) for _ in range(5)] == list(range(5))
        assert map_items(abs, [-1, -2], clone_count=2) == [1, 2]
        values.close()
        assert list(imap_items(abs, [])) == []
    """)


def test_slow_item_does_not_let_imap_run_far_ahead(run_script):
    run_script("""
        import time
        directory = tempfile.TemporaryDirectory()
        def count_started_items(index):
            os.makedirs(f"{directory.name}/{index}", exist_ok=True)
            time.sleep(4 if index == 0 else 0)
            return len(os.listdir(directory.name)), bytes(4 << 20)
        # Each process adds a running item to those in the window.
        assert next(imap_items(count_started_items, range(100), 4, processes_per_clone=1))[0] < 40
    """)


def test_imap_yields_all_values_before_a_failed_item(run_script):
    run_script("""
        flockfork._map_job._MAX_OUTSTANDING_TASK_COUNT = 7
        imap_items = functools.partial(imap_items, processes_per_clone=2)  # Bounds the task count.
        assert list(imap_items(abs, range(9999), clone_count=2)) == list(range(9999))
        for error_type, fail in [(ZeroDivisionError, lambda: 1 / 0), (TypeError, threading.Lock)]:
            values = []
            with expect_error(error_type):
                values.extend(imap_items(lambda n: fail() if n == 5003 else n, range(9999), 2))
            assert values == list(range(5003))
    """)


def test_map_accepts_sockets_and_log_files(run_script, shared_pool):
    run_script("""
        import logging, selectors, socket
        directory = tempfile.TemporaryDirectory()
        logging.basicConfig(filename=f"{directory.name}/log", format="%(message)s")
        data_file = open(f"{directory.name}/data", "wb", buffering=0)
        server = socket.socket(socket.AF_UNIX)
        server.bind(f"{directory.name}/socket")
        server.listen()
        client = socket.socket(socket.AF_UNIX)
        client.connect(server.getsockname())
        selector = selectors.EpollSelector()
        selector.register(server, selectors.EVENT_READ)

        map_items(logging.warning, ["from a clone"])
        for transfer in (client.send, data_file.write, lambda _: client.recv(1)):
            with expect_error(OSError):
                map_items(transfer, [b"from a clone"])
        with expect_error(flockfork.UnsupportedStateError):
            fork(1)
        client.send(b"from the parent")
        assert server.accept()[0].recv(100) == b"from the parent"
        logging.warning("from the parent")
        assert open(f"{directory.name}/log").read() == "from the parent\\n"
    """)
    fork_ids = [fork["fork_id"] for fork in shared_pool.read_json("forks")]
    logs = (shared_pool.run_command("logs", fork_id, check=False).stdout for fork_id in fork_ids)
    assert any("from a clone" in log for log in logs)


def test_hints_take_numpy_arrays(run_script):
    run_script("""
        import numpy
        scratch, discarded, kept = (numpy.ones((1000, 1000)) for _ in range(3))
        flockfork.mark_scratch(scratch)
        flockfork.prefetch_memory(kept)
        def sum_arrays(_):
            flockfork.discard_memory(discarded.T)
            return scratch.sum(), discarded.sum(), kept.sum()
        assert map_items(sum_arrays, [0]) == [(0, 0, 1e6)]
        assert scratch.sum() == 1e6
    """)


@pytest.mark.parametrize("call", ["fork(-1)", "map_items(abs, [])"])
def test_call_without_clones_consumes_scratch_marks(run_script, call):
    run_script(f"""
        buffer = bytearray([1]) * 10000
        flockfork.mark_scratch(buffer)
        with contextlib.suppress(flockfork.FlockforkError):
            {call}
        assert map_items(sum, [buffer]) == [10000]
    """)


def test_interpreter_prefetch_covers_base_objects_and_no_large_data(run_script):
    run_script("""
        import importlib
        data = bytes(range(256)) * (1 << 18)
        ranges = importlib.reload(flockfork._interpreter)._BASE_RANGES
        for value in (None, sys, flockfork.fork):
            assert any(id(value) in addresses for addresses in ranges), value
        assert not any(id(data) + len(data) // 2 in addresses for addresses in ranges)
    """)


def test_mappy_example_equals_one_process(run_python, tmp_path):
    reads_path = tmp_path / "reads.fq"
    command = f"wgsim -S 1 -N 5000 -1 150 -2 150 {GENOME_PATH} {reads_path} /dev/null"
    subprocess.run(command.split(), check=True, capture_output=True)
    expected, actual = (
        run_python(EXAMPLE_PATH, GENOME_PATH, reads_path, f"--clones={count}") for count in (0, 4)
    )
    assert actual == expected
    assert float(actual.splitlines()[1].split("\t")[1]) > 0.3


@pytest.mark.parametrize("alignments_name", ["reads.bam", "reads.cram"])
def test_bcftools_example_equals_a_plain_run(run_python, tmp_path, alignments_name):
    script = f"""
        zcat {GENOME_PATH} | head -n 900 | sed '1s/.*/>first/; 500s/.*/>HLA-A*01:01/' > ref.fa
        samtools faidx ref.fa
        wgsim -S 1 -N 5000 -r 0.003 -1 150 -2 150 ref.fa 1.fq 2.fq > /dev/null
        minimap2 -ax sr ref.fa 1.fq 2.fq |
            samtools sort --reference ref.fa --write-index -o {alignments_name}
        bcftools mpileup --no-version -Ou -f "$PWD/ref.fa" "$PWD/{alignments_name}" |
            bcftools call --no-version -mv
    """
    expected = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, text=True)
    actual = run_python(
        EXAMPLE_PATH.with_name("call_variants.py"), tmp_path / "ref.fa", tmp_path / alignments_name,
        "--clones=2", "--region-bases=5000",
    )
    assert actual == expected and expected.count("\nHLA") > 20 and "INDEL;" in expected


def test_event_loops_of_all_threads_continue_in_clones(run_script):
    run_script("""
        import asyncio, queue
        loops = queue.Queue()
        async def spin_loop():
            loops.put(asyncio.get_running_loop())
            while True:
                await asyncio.sleep(1e-6)
        async def fork_in_coroutine(other_loop):
            def run_coroutine():
                asyncio.get_running_loop()
                future = asyncio.run_coroutine_threadsafe(asyncio.sleep(0.1, 7), other_loop)
                return future.result(60)
            assert call_in_each_clone(run_coroutine, 2) == [run_coroutine()] * 2
        threading.Thread(target=asyncio.run, args=[spin_loop()], daemon=True).start()
        asyncio.run(fork_in_coroutine(loops.get()))
    """)
