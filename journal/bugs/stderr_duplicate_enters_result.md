# Writes to a duplicate of standard error entered the result

Found by a tester (a model), area `memory`. Scripts: `stderr_duplicate_enters_result`.

**Symptom.** With `2>&1` or a terminal, a log line was committed as part of standard output.

**Cause.** The kernel does not record whether a descriptor was duplicated from 1 or from 2 when those share a
description, and capture assumed 1.

**Fix.** With `FF_FORK_STDOUT_IS_RESULT` such a descriptor is refused by name. Assuming 2 would silently drop
the output of a program that writes through `dup(1)`. Separating the streams at the program's start would
break their shared offset in a file.

**Test.** `test_ambiguous_duplicate_is_refused_if_standard_output_is_the_result`. It fails without the fix
(seen).
