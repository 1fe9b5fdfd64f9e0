"""A program under `flockfork map` gets the libraries of a plain run."""

import re
import subprocess
import sys

import pytest
from local_pool import BUILD_DIRECTORY
from map_jobs import MapJob, generate_reads

READS = (generate_reads()[0][:2],)
FUNCTIONS_BY_SONAME = {
    "libstdc++.so.6": "__cxa_demangle",
    "libzstd.so.1": "ZSTD_versionNumber",
    "libisal.so.2": "isal_inflate",
    "libabsl_base.so.20220623": "get_version",
}


def compile_source(directory, source, *options):
    command = ["cc", "-x", "c", "-", "-x", "none", "-fPIC", *options]
    subprocess.run(command, input=source, text=True, cwd=directory, check=True)


@pytest.mark.parametrize("first_statement", ["pass", "open(sys.argv[1])"], ids=["parent", "task"])
def test_extension_gets_its_own_libraries(shared_pool, tmp_path, first_statement):
    """As in a conda environment, each library has the soname of one of the system."""
    directory = tmp_path / "lib"
    directory.mkdir()
    for soname, function in FUNCTIONS_BY_SONAME.items():
        source = f"int {function}(void) {{ return 42; }}"
        compile_source(directory, source, "-shared", f"-Wl,-soname,{soname}", "-o", soname)
        source = f"int {function}(void); int call_library(void) {{ return {function}(); }}"
        options = ("-shared", f"-Wl,-rpath,{directory}", "-o", f"{function}.so", soname)
        compile_source(directory, source, *options)
    script = f"""import ctypes, sys
{first_statement}
for name in sys.argv[2:]: print(ctypes.CDLL(f"lib/{{name}}.so").call_library())
print(open(sys.argv[1]).read(), end="")"""
    command = [sys.executable, "-c", script, "{}", *FUNCTIONS_BY_SONAME.values()]
    job = MapJob(tmp_path, command, READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "42\n" * len(FUNCTIONS_BY_SONAME) + "".join(READS[0])


def test_shim_needs_only_glibc_and_the_guest_library():
    shim_path = BUILD_DIRECTORY / "lib/libflockfork_map.so"
    listing = subprocess.check_output(["ldd", shim_path], text=True)
    assert set(re.findall(r"\t(lib.*?)\.so", listing)) <= {"libc", "libm", "libflockfork"}


def test_shim_keeps_the_cancellation_points(shared_pool, tmp_path):
    source = """#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
int lookup_result;
void* open_file(void* path) {
  pthread_cancel(pthread_self());
  lookup_result = lstat("missing", &(struct stat){0});
  open(path, O_RDONLY);
  return NULL;
}
int main(int argc, char** argv) {
  FILE* input = fopen(argv[1], "r");
  for (int byte; (byte = getc(input)) != EOF;) putchar(byte);
  pthread_t thread;
  void* result = NULL;
  pthread_create(&thread, NULL, open_file, argv[0]);
  pthread_join(thread, &result);
  return result != PTHREAD_CANCELED || lookup_result != -1;
}"""
    compile_source(tmp_path, source, "-o", "program")
    job = MapJob(tmp_path, ["./program", "{}"], READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS[0])


def test_allocator_can_read_while_it_initializes(shared_pool, tmp_path):
    """As tcmalloc does through libunwind, while it holds the lock that its fork handler needs."""
    source = """#include <pthread.h>
#include <unistd.h>
volatile int is_initializing;
void prepare_fork(void) { if (is_initializing) _exit(3); }
__attribute__((constructor)) void initialize_allocator(void) {
  pthread_atfork(prepare_fork, NULL, NULL);
  is_initializing = 1;
  is_initializing = read(-1, NULL, 0) > 0;
}"""
    compile_source(tmp_path, source, "-shared", "-o", "allocator.so")
    script = f"LD_PRELOAD=$LD_PRELOAD:{tmp_path}/allocator.so cat $0"
    job = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS[0])


def test_allocator_can_read_a_pipe_while_another_thread_forks(shared_pool, tmp_path):
    """As tcmalloc does through libunwind, with a lock that the forking thread needs."""
    source = """#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <time.h>
#include <unistd.h>
void* __libc_calloc(size_t count, size_t size);
_Thread_local int is_at_fork_point;
int pipe_fds[2], wait_count;
sem_t may_read, has_read;
void* read_pipe(void* unused) {
  for (char byte;; sem_post(&has_read)) {
    while (sem_wait(&may_read) != 0) {}
    read(pipe_fds[0], &byte, 0);
  }
}
void* calloc(size_t count, size_t size) {
  if (is_at_fork_point) {
    ++wait_count;
    sem_post(&may_read);
    if (sem_timedwait(&has_read, &(struct timespec){time(NULL) + 60}) != 0) _exit(3);
  }
  return __libc_calloc(count, size);
}
int main(int argc, char** argv) {
  const int fd = open(argv[1], O_RDONLY);
  pipe(pipe_fds);
  sem_init(&may_read, 0, 0);
  sem_init(&has_read, 0, 0);
  pthread_create(&(pthread_t){0}, NULL, read_pipe, NULL);
  is_at_fork_point = 1;
  for (char byte; read(fd, &byte, 1) == 1; is_at_fork_point = 0) write(1, &byte, 1);
  _exit(wait_count == 0);
}"""
    compile_source(tmp_path, source, "-o", "program")
    job = MapJob(tmp_path, ["./program", "{}"], READS)
    job.run_map(shared_pool, "--fork-at", "read")
    assert job.output_path.read_text() == "".join(READS[0])


def test_program_can_contain_its_address_sanitizer(shared_pool, tmp_path):
    source = """#include <stdio.h>
int main(int argument_count, char** arguments) {
  FILE* input = fopen(arguments[1], "r");
  for (int byte; (byte = fgetc(input)) != EOF;) putchar(byte);
}"""
    compile_source(tmp_path, source, "-fsanitize=address", "-static-libasan", "-o", "program")
    job = MapJob(tmp_path, ["./program", "{}"], READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS[0])
