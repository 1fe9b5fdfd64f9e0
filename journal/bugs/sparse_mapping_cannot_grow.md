# mremap fails on a mapping with an untouched range of 1 GiB

Found by a tester (a model), area `memory`: `sparse_mapping_cannot_grow.sh`.

**Symptom.** `EFAULT` in a clone.

**Cause.** The range is left out of the image and is not registered, which splits the mapping.

**Attempt.** Nothing was built. Registering the range would join only copied mappings, because an extent that maps the
image is a mapping of its own.

**Test.** None.
