# The library did not know what a clone's memory stands for

Found by a tester (a model), area `memory`: `madv_free_erases_file_mapping_write.sh`, `discard_replaces_mapping.sh`.

**Symptom.** `MADV_FREE` undid a write to a private file mapping. `ff_discard_memory` lost `PROT_EXEC` and advice, and
split mappings until `mremap` and `pthread_create` failed.

**Cause.** The first treated all of the image as anonymous, and the second replaced every range in case it stood for a
file.

**Fix.** Both ask the kernel whether the mapping has the registration mode of a file mapping. A userfaultfd probe
answers without the page walk of `smaps`, which is the fallback. Anonymous memory is discarded in place. A range of a
file mapping is still replaced, with its protection and advice, at most 1,024 times, and written after that. The cost:
each `ff_discard_memory` in a clone reads `/proc/self/maps`, and the first access to a discarded block is a trapped
fault.

**Test.** `tests/state/discarded_memory.c`. It failed on the old code, at `MADV_FREE`.
