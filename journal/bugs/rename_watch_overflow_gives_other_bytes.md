# Unrelated renames hid the swap of a served directory

Found by a tester (a model) of files, containers and users.

**Symptom.** After 16,384 renames of other directories, a clone read the file of a directory that had been swapped in.

**Cause.** Nothing read the fanotify queue between queries, and an overflow fell back to timestamps, which a new entry defeats.

**Fix.** The queue is unlimited, and a thread drains it. Beyond a million renamed directories, a fork takes every changed directory for
renamed.

**Test.** `test_swap_is_noticed_after_many_other_renames`.

**Cost.** One thread in the daemon, and up to about 20 MiB for a fork that outlasts a million renames.
