"""Thread pools that the parent has used give a plain run's values in clones and tasks."""

import subprocess
import sys

from map_jobs import MapJob, generate_reads

PROCESS_COUNT = 200
READS = generate_reads()[:1]
COMMAND = [
    "sh", "-c", 'LD_PRELOAD="$LD_PRELOAD libjemalloc.so.2" exec "$@"', "sh", "env",
    "MALLOC_CONF=background_thread:true,narenas:4", "NUMEXPR_NUM_THREADS=8",
    "OPENBLAS_NUM_THREADS=2", "OMP_NUM_THREADS=2", sys.executable, "-c",
]
# One process uses all libraries, so that each clone or task counts for each of them.
PRELUDE = """
import ctypes, glob, sys, zlib
import blosc, numexpr, numpy
from ctypes import byref, c_int, c_void_p

assert ctypes.CDLL(None).mallctl  # jemalloc is the allocator.
blosc.set_nthreads(4)
openmp = ctypes.CDLL("libgomp.so.1")
values = numpy.arange(400_000)
jvm = ctypes.CDLL(glob.glob("/usr/lib/jvm/*/lib/server/libjvm.so")[0])
jni = ctypes.POINTER(ctypes.POINTER(c_void_p))()
assert jvm.JNI_CreateJavaVM(byref(c_void_p()), byref(jni), (c_int * 6)(0x10008)) == 0
FIND_CLASS, GET_METHOD, CALL_OBJECT, CALL_INT, GET_STATIC, CALL_STATIC = 6, 33, 34, 49, 113, 114

def call_jni(index, *arguments):
    return c_void_p(ctypes.CFUNCTYPE(c_void_p)(jni[0][index])(jni, *arguments))

def sum_parallel_stream():
    name = b"java/util/stream/IntStream"
    stream_class = call_jni(FIND_CLASS, name)
    method = call_jni(GET_STATIC, stream_class, b"range", b"(II)L%s;" % name)
    stream = call_jni(CALL_STATIC, stream_class, method, 0, 50_000)
    method = call_jni(GET_METHOD, stream_class, b"parallel", b"()L%s;" % name)
    stream = call_jni(CALL_OBJECT, stream, method)
    return call_jni(CALL_INT, stream, call_jni(GET_METHOD, stream_class, b"sum", b"()I")).value

def compute_values():
    indexes = []
    region = ctypes.CFUNCTYPE(None)(lambda: indexes.append(openmp.omp_get_thread_num()))
    openmp.GOMP_parallel(region, None, 4, 0)
    matrix = (values[:90_000] % 7).astype(float).reshape(300, 300)
    restored = blosc.decompress(blosc.compress(values.tobytes(), typesize=8))
    buffers = numexpr.evaluate("values * 3"), matrix @ matrix, restored
    return str([*map(zlib.crc32, buffers), sorted(indexes), sum_parallel_stream()])

compute_values()
"""


def compute_plain_values():
    script = PRELUDE + "print(compute_values())"
    return subprocess.check_output([*COMMAND, script], text=True).strip()


def test_clones_compute_the_values_of_a_plain_run(shared_pool):
    script = f"""{PRELUDE}
import flockfork
for _ in range({PROCESS_COUNT} // 4):
    with flockfork.fork(4, timeout=60, max_attempts=1) as cluster:
        if cluster.is_clone:
            cluster.commit_result(compute_values().encode())
    for clone_id in cluster.clone_ids:
        print(cluster.read_result(clone_id).decode())
"""
    output = shared_pool.run_command("run", "--", *COMMAND, script).stdout
    assert output.splitlines() == [compute_plain_values()] * PROCESS_COUNT


def test_tasks_compute_the_values_of_a_plain_run(shared_pool, tmp_path):
    script = f"""{PRELUDE}
text = open(sys.argv[1]).read()
print(text if compute_values() == "{compute_plain_values()}" else text.lower(), end="")
"""
    job = MapJob(tmp_path, [*COMMAND, script, "{}"], READS, clone_count=4)
    task_count = 0
    while task_count < PROCESS_COUNT:
        job.run_map(shared_pool, "--allow-split-dependence", "--max-attempts=1")
        assert job.output_path.read_text() == "".join(READS[0])
        task_count += len(job.read_task_record_counts())


def test_file_named_after_the_process_id_fails_the_job(shared_pool, tmp_path):
    script = "import os, sys; open(sys.argv[1]).read(); open('part.%d' % os.getpid(), 'w')"
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], READS)
    result = job.run_map(shared_pool, "--allow-split-dependence", check=False)
    assert result.returncode != 0 and f"{tmp_path}/part." in result.stderr
    assert not list(tmp_path.glob("part.*"))
