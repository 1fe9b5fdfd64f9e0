# Python's `map` crashed after the parent had used LLVM's OpenMP

Found by a tester (a model), area `programs`: `python_map_crashes_after_openmp_blas`.

**Symptom.** Every clone got `SIGSEGV` once the parent had multiplied matrices with conda-forge's OpenMP build of OpenBLAS.

**Cause.** The first guess was the runtime's idle workers. But a child of `os.fork` crashes too, in `omp_set_lock` or `omp_init_lock`: the runtime's fork handler empties its table of locks, while
OpenBLAS and the runtime's own free list keep their indexes.

**Fix.** The last option below. A nestable lock of the parent comes back as a simple one.

| Option | OpenBLAS | scikit-learn |
|---|---|---|
| No pause, or `omp_pause_soft` | The child crashes | The child crashes |
| `omp_pause_hard` before the fork | The parent crashes too | Works |
| `KMP_LOCK_KIND=futex`, which needs no table | Not built: it must be set before the first lock | |
| The parent empties the free list by creating 1,024 locks, and each clone creates locks up to the highest index | Works | Works |

**Test.** `test_openblas_and_scikit_learn_equal_a_plain_run`.

**A regression of the first version,** found by a tester (a model), area `python`: the parent released its locks after the capture, so concurrent calls left over 1,024 on the free list, and every later
clone crashed. A nested call found no runtime, because a clone's mappings have other names. The parent now keeps the locks and the list of runtimes (`test_concurrent_and_nested_calls`).
A thread that destroys a lock between that step and the fork can still crash the clones.
