# `dlerror` could corrupt the heap under the shims

Found by a developer (a model), when the shim began to call `dlerror`.

**Symptom.** STAR crashed in `malloc`.

**Cause.** The first `realloc` of a process looked up its next definition. Inside `dlerror`, that `dlsym` frees the
error that is being formatted.

**Fix.** `malloc` does that lookup, in both preloaded libraries.

**Test.** `test_star_sorted_bam_of_each_task` failed until this fix.
