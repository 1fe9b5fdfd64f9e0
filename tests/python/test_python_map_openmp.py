"""Python's map after the parent has used LLVM's OpenMP through conda-forge's packages."""

# From scripts/install-dependencies.sh.
PYTHON_PATH = "/usr/local/lib/flockfork-python/bin/python"
SCRIPT = """
import os
os.environ["OMP_NUM_THREADS"] = "2"
import numpy, threadpoolctl
from sklearn.cluster import KMeans

def compute_values(index):
    points = numpy.repeat([[0.0] * 300, [index] * 300], 400, axis=0)
    return KMeans(2, n_init=1).fit_predict(points).sum(), (points @ points.T).sum()

expected = [compute_values(index) for index in (1, 2, 3)]
libraries = {entry["prefix"]: entry for entry in threadpoolctl.threadpool_info()}
assert "libomp" in libraries and libraries["libopenblas"]["threading_layer"] == "openmp", libraries
import flockfork
for map_items in (flockfork.map, flockfork.imap):
    values = map_items(compute_values, (1, 2, 3), 1, max_attempts=1)
    assert list(values) == expected and compute_values(1) == expected[0]
"""


def test_openblas_and_scikit_learn_equal_a_plain_run(shared_pool):
    shared_pool.run_command("run", "--", PYTHON_PATH, "-c", SCRIPT)


def test_concurrent_and_nested_calls(shared_pool):
    shared_pool.run_command("run", "--", PYTHON_PATH, "-c", """
import os
os.environ["OMP_NUM_THREADS"] = "2"
import flockfork, numpy
from concurrent.futures import ThreadPoolExecutor

def map_item(function):
    return flockfork.map(function, [0], 1, max_attempts=1)[0]

with ThreadPoolExecutor(3) as executor:
    assert list(executor.map(map_item, [abs] * 6)) == [0] * 6
matrix = numpy.ones((600, 600))
multiply_matrix = lambda _: (matrix @ matrix)[0, 0]
assert multiply_matrix(0) == map_item(lambda _: map_item(multiply_matrix)) == 600
""")
