# mremap fails on a mapping with an untouched range of 1 GiB

Found by a tester (a model), area `memory`: `sparse_mapping_cannot_grow.sh`.

**Symptom.** `EFAULT` in a clone.

**Cause.** The range is left out of the image and is not registered, which splits the mapping.

**First attempt.** Nothing was built. Registering the range would join only copied mappings, because an extent that maps the
image is a mapping of its own.

**Second attempt.** The whole mapping was registered, and mapped from the image. A tester (a model) of area
`review_state` measured first writes to the untouched ranges at 20 times their earlier cost, without huge pages, so that
was undone (`untouched_memory_faults_through_pager.sh`, `sparse_writes_inflate_nested_image.sh`).

**Fix.** `libflockfork` exports an `mremap` that, after `EFAULT` in a clone, moves the parts one by one. A program that
finds the C library's function first, such as Python, still gets `EFAULT`; glibc's `realloc` then copies.

**Test.** `tests/state/sparse_growth.c`. It failed on the old code.
