# mremap fails on a mapping with an untouched range of 1 GiB

Found by a tester (a model), area `memory`: `sparse_mapping_cannot_grow.sh`.

**Symptom.** `EFAULT` in a clone.

**Cause.** The range is left out of the image and is not registered, which splits the mapping.

**First attempt.** Nothing was built. Registering the range would join only copied mappings, because an extent that maps the
image is a mapping of its own.

**Fix.** A private anonymous mapping that has an extent is registered as a whole. Its extents are copied or mapped
together, and in the second case the untouched ranges map the image file too, so the kernel merges the parts. The pager
treats those ranges as growth. The cost is a trapped fault, about 100 us, for the first access to each 2 MiB of them, and
small pages there, as for smaller untouched ranges. Shared mappings stay split, as does a mapping that loses an extent to
the limit of 256.

**Test.** `tests/state/sparse_growth.c`. It failed on the old code.
