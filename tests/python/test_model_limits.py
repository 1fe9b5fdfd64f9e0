"""The limits in docs/guarantees.md at which a clone gives the result of a fork(2) child."""

import subprocess
import sys
import textwrap

import pytest

CALL_FUNCTIONS = {
    "multiprocessing": """
import multiprocessing
def call_in_child(function):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.map(function, [0])[0]
""",
    "flockfork": """
import flockfork
def call_in_child(function):
    return flockfork.map(function, [0], 1, queue_timeout=60, timeout=60)[0]
""",
}


@pytest.fixture(params=CALL_FUNCTIONS)
def run_script(request, shared_pool, tmp_path):
    return lambda script: shared_pool.run_command(
        "run", "--", "env", "-C", tmp_path, sys.executable, "-c",
        CALL_FUNCTIONS[request.param] + textwrap.dedent(script),
    )


def test_write_stays_in_the_buffer_of_native_code(run_script, tmp_path):
    source = """
        #include <unistd.h>
        static char buffer[16];
        static int size_bytes;
        void append_byte(int byte) { buffer[size_bytes++] = byte; }
        int flush_buffer(int fd) { return write(fd, buffer, size_bytes); }
    """
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "writer.so"]
    subprocess.run(command, input=source, text=True, check=True)
    run_script("""
        import ctypes
        writer, output = ctypes.CDLL("./writer.so"), open("output", "wb")
        def append_byte(_):
            writer.append_byte(ord("c"))
        writer.append_byte(ord("p"))
        call_in_child(append_byte)
        writer.flush_buffer(output.fileno())
        assert open("output").read() == "p"
    """)


def test_block_that_another_thread_has_read_is_skipped(run_script):
    run_script("""
        import pathlib, threading
        pathlib.Path("input").write_bytes(b"first second")
        file, blocks, barrier = open("input", "rb"), [], threading.Barrier(2)
        def read_block():
            block = file.read(6)
            barrier.wait()
            barrier.wait()
            blocks.append(block)
        def read_remainder(_):
            return b"".join(blocks) + file.read()
        (thread := threading.Thread(target=read_block, daemon=True)).start()
        barrier.wait()
        assert call_in_child(read_remainder) == b"second"
        barrier.wait()
        thread.join()
        assert read_remainder(0) == b"first second"
    """)


def test_file_that_is_open_only_during_the_call_has_a_later_offset(run_script):
    run_script("""
        import os, pathlib, threading, time
        pathlib.Path("input").write_bytes(b"0123")
        parent_pid = os.getpid()
        # The hooks stand for another thread.
        def open_input():
            global fd
            if os.getpid() == parent_pid:
                fd = os.open("input", os.O_RDONLY)
        def read_and_close_input():
            if os.getpid() == parent_pid:
                os.read(fd, 1)
                os.close(fd)
                os.mkdir("closed")
        def wait_for_close():
            while not os.path.exists("closed"):
                time.sleep(0.01)
        def read_byte(_):
            return os.read(fd, 1)
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        os.register_at_fork(
            before=open_input, after_in_parent=read_and_close_input, after_in_child=wait_for_close)
        assert call_in_child(read_byte) == b"1"
    """)


def test_shared_memory_shows_the_partial_update_of_another_process(run_script):
    run_script("""
        import mmap, os, signal
        flags = mmap.mmap(-1, 2)
        if (writer_pid := os.fork()) == 0:
            flags[0] = 1
            signal.raise_signal(signal.SIGSTOP)
            flags[1] = 1
            os._exit(0)
        def read_flags(_):
            return list(flags[:])
        os.waitpid(writer_pid, os.WUNTRACED)
        try:
            assert call_in_child(read_flags) == [1, 0]
        finally:
            os.kill(writer_pid, signal.SIGCONT)
        os.waitpid(writer_pid, 0)
        assert read_flags(0) == [1, 1]
    """)


def test_process_with_the_right_to_trace_can_change_memory(run_script):
    run_script("""
        import ctypes, socket, threading
        value = ctypes.c_char(b"p")
        def overwrite_value(listener):
            with listener.accept()[0] as connection:
                pid = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
                with open(f"/proc/{pid}/mem", "r+b") as memory:
                    memory.seek(ctypes.addressof(value))
                    memory.write(b"x")
        def read_value(_):
            value.value = b"c"
            connection = socket.socket(socket.AF_UNIX)
            connection.connect("socket")
            connection.recv(1)
            return value.value
        listener = socket.create_server("socket", family=socket.AF_UNIX)
        threading.Thread(target=overwrite_value, args=[listener], daemon=True).start()
        assert call_in_child(read_value) == b"x"
    """)
