"""Generators, locks, files and thread pools, each of which one earlier clone model has broken.

Each parent has all of them, so that a change of the model shows what it trades away.
"""

import subprocess
import sys
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY
from map_jobs import MapJob

# It embeds OpenSSL without exporting it, and has fork handlers that act only with one thread.
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <openssl/rand.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
static int call_count;
static void count_call(void) {
  struct stat directory;
  while (stat("/proc/self/task", &directory) != 0 || directory.st_nlink != 3) sched_yield();
  ++call_count;
}
void register_handler(void) { pthread_atfork(NULL, NULL, count_call); }
int get_call_count(void) { return call_count; }
int get_process_id(void) { return getpid(); }
int lock_mutex(void) { return pthread_mutex_lock(&mutex); }
int unlock_mutex(void) { return pthread_mutex_unlock(&mutex); }
void draw_bytes(unsigned char* bytes, size_t size) { RAND_bytes(bytes, size); }
"""

PRELUDE = """
import ctypes, os, ssl, sys, threading
from ctypes import CDLL, c_size_t, c_void_p

library, bsd, gcrypt, openssl = map(
    CDLL, [sys.argv[1], "libbsd.so.0", "libgcrypt.so.20", "libcrypto.so.3"])
gcrypt.gcry_check_version(None)
openssl.OSSL_LIB_CTX_new.restype = c_void_p
context = c_void_p(openssl.OSSL_LIB_CTX_new())
GENERATORS = [
    library.draw_bytes, bsd.arc4random_buf, gcrypt.gcry_create_nonce, openssl.RAND_bytes,
    lambda buffer, size: gcrypt.gcry_randomize(buffer, size, 1),
    lambda buffer, size: openssl.RAND_bytes_ex(context, buffer, size, 0),
]

def draw_tokens():
    buffer = ctypes.create_string_buffer(16)
    assert library.get_process_id() == os.getpid()
    return [(generate(buffer, c_size_t(16)), buffer.raw.hex())[1] for generate in GENERATORS]

def compute_values():
    values = []
    if numpy := sys.modules.get("numpy"):
        matrix = (numpy.arange(250_000) % 7).astype(float).reshape(500, 500)
        values.append((matrix @ matrix).sum())
    if numexpr := sys.modules.get("numexpr"):
        values += numexpr.evaluate("matrix * 3").sum(), numexpr.get_num_threads()
    return values

exec(sys.argv[2])
draw_tokens()
expected_values = compute_values()
assert library.lock_mutex() == 0
"""

FORK_SCRIPT = """
import flockfork
parent_pid, has_new_process_id = os.getpid(), sys.argv[3] == "True"
thread_count = len(os.listdir("/proc/self/task"))

def verify_member(is_clone):
    assert (os.getpid() != parent_pid) == (is_clone and has_new_process_id)
    if os.getpid() != parent_pid and "register_handler" in sys.argv[2]:
        assert library.get_call_count() == 1
    else:
        assert library.get_call_count() == 0
    assert library.unlock_mutex() == 0 and compute_values() == expected_values
    assert len(os.listdir("/proc/self/task")) == thread_count
    return " ".join(draw_tokens())

with flockfork.fork(3, timeout=60, max_attempts=1) as cluster:
    if cluster.is_clone:
        cluster.commit_result(verify_member(is_clone=True).encode())
print(verify_member(is_clone=False))
for clone_id in cluster.clone_ids:
    print(cluster.read_result(clone_id).decode())
"""

GENERATOR_COUNT = 6
START_THREAD = "threading.Thread(target=threading.Event().wait, daemon=True).start()"
COMMAND = ["env", "OPENBLAS_NUM_THREADS=2", "NUMEXPR_NUM_THREADS=4", sys.executable, "-c"]


def compile_source(output_path, source, *options, compiler="cc"):
    command = [compiler, "-O2", "-xc", "-", "-xnone", "-o", output_path, *options]
    subprocess.run(command, input=source, text=True, check=True)
    return output_path


@pytest.fixture(scope="module")
def library_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("clone_model") / "library.so"
    options = ["-shared", "-fPIC", "-Wl,--exclude-libs,ALL", "-l:libcrypto.a"]
    return compile_source(path, LIBRARY_SOURCE, *options)


@pytest.mark.parametrize(
    "setup, has_new_process_id",
    [
        ("library.register_handler()", True),
        ("import numpy", True),
        ("import numpy; library.register_handler()", True),
        ("import numexpr", True),  # As pandas does.
        (f"import numexpr; library.register_handler(); {START_THREAD}", False),
    ],
    ids=["one_thread", "numpy", "numpy_and_handler", "numexpr", "other_thread"],
)
def test_clones_keep_locks_and_pools_and_draw_other_bytes(
    shared_pool, library_path, setup, has_new_process_id
):
    arguments = [PRELUDE + FORK_SCRIPT, library_path, setup, has_new_process_id]
    tokens = shared_pool.run_command("run", "--", *COMMAND, *arguments).stdout.split()
    assert len(set(tokens)) == len(tokens) == 4 * GENERATOR_COUNT


def run_tasks(pool, directory, command):
    """Returns the words of the output, to which more than one task has contributed."""
    reads = [[f"@{index}\n{'A' * 5000}\n+\n{'I' * 5000}\n" for index in range(400)]]
    job = MapJob(directory, [*command, "{}"], reads)
    job.run_map(pool, "--allow-split-dependence", "--max-attempts=1")
    assert len(job.read_task_record_counts()) > 1
    return job.output_path.read_text().split()


@pytest.mark.parametrize("setup", ["", f"import numexpr; {START_THREAD}"], ids=["one", "many"])
def test_tasks_keep_locks_and_pools_and_draw_other_bytes(
    shared_pool, tmp_path, library_path, setup
):
    script = f"""{PRELUDE}
parent_pid, lines = os.getpid(), open(sys.argv[3]).readlines()
assert os.getpid() == parent_pid and library.unlock_mutex() == 0
assert compute_values() == expected_values
for _ in lines[::4]:
    print(*draw_tokens())
"""
    tokens = run_tasks(shared_pool, tmp_path, [*COMMAND, script, library_path, setup])
    assert len(set(tokens)) == len(tokens) == 400 * GENERATOR_COUNT


@pytest.mark.parametrize(
    "statement",
    ["RAND_bytes((void*)&seed, sizeof seed)", "pthread_atfork(NULL, NULL, read_seed)"],
    ids=["embedded_openssl", "seeding_handler"],
)
def test_tasks_of_a_position_dependent_program_draw_other_bytes(shared_pool, tmp_path, statement):
    source = f"""
        #include <openssl/rand.h>
        #include <pthread.h>
        #include <stdio.h>
        #include <sys/random.h>
        static unsigned long seed;
        static void read_seed(void) {{ if (getrandom(&seed, sizeof seed, 0) < 0) abort(); }}
        int main(int argument_count, char** arguments) {{
          static char line[8192];
          {statement};
          FILE* input = fopen(arguments[1], "r");
          {statement};
          while (fgets(line, sizeof line, input)) if (*line == '@') printf("%lx\\n", ++seed);
        }}
    """
    program = compile_source(tmp_path / "program", source, "-fno-pie", "-no-pie", "-l:libcrypto.a")
    tokens = run_tasks(shared_pool, tmp_path, [program])
    assert len(set(tokens)) == len(tokens) == 400


@pytest.mark.parametrize(
    "statement",
    ["", "pthread_create(&thread, NULL, (void*)pause, NULL)", "pthread_atfork(0, 0, read_seed)"],
    ids=["one_thread", "two_threads", "seeding_handler"],
)
def test_tasks_run_no_handler_that_takes_a_lock_of_the_program(shared_pool, tmp_path, statement):
    source = f"""
        #include <pthread.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
        pid_t cached_pid;
        static void lock_log(void) {{ if (pthread_mutex_trylock(&mutex) != 0) abort(); }}
        static void unlock_log(void) {{ pthread_mutex_unlock(&mutex); }}
        static void reset_log(void) {{ cached_pid = getpid(), unlock_log(); }}
        static void read_seed(void) {{ srand(getpid()); }}
        int main(int argument_count, char** arguments) {{
          static char line[8192];
          pthread_t thread;
          pthread_atfork(lock_log, unlock_log, reset_log);
          {statement};
          lock_log();
          FILE* input = fopen(arguments[1], "r");
          while (fgets(line, sizeof line, input)) if (*line == '@') fputs(line, stdout);
        }}
    """
    program = compile_source(tmp_path / "program", source)
    assert run_tasks(shared_pool, tmp_path, [program]) == [f"@{index}" for index in range(400)]


def test_program_with_thread_sanitizer_forks(shared_pool, tmp_path):
    source = """
        #include <flockfork.h>
        #include <unistd.h>
        int main(void) {
          ff_cluster* cluster;
          int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, &cluster);
          _exit(id < 0 || (id == 0 && ff_join_clones(cluster, -1) != 1));
        }
    """
    options = [f"-I{Path(__file__).parents[2]}/include", "-fsanitize=thread", "-lflockfork"]
    options += [f"-L{BUILD_DIRECTORY}/lib", f"-Wl,-rpath,{BUILD_DIRECTORY}/lib"]
    program = compile_source(tmp_path / "program", source, *options, compiler="clang")
    assert shared_pool.run_command("run", "--", program, check=False).returncode == 0
