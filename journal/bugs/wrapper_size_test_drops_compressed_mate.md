# A wrapper took a compressed input for empty

Found by a tester (a model), area `clients`.

**Symptom.** `[ -s "$2" ]` was false for a gzip mate, so the wrapper aligned only the first mate. The job then failed with a misleading error, that
the program had not read all records of input 2. If the size only selected an option or was printed, `map` exited 0 with other output than a plain run.

**Cause.** For such an input, `{2}` names an empty file of the installation.

**Fix.** The shim's `stat` and `statx` give that file the size of the first lane. A stream and a resident parent's input have no size yet, and get 1 MiB.
For a statically linked shell, the tracer writes that size into the call's result.

**Cost.** One more `stat` for each empty file that a program tests, if the job has such an input.
A program that derives more than "not empty" from the size of a stream gets an arbitrary value, as before.

**Tests.** `test_substitute_has_the_size_of_the_input` and `test_substitute_of_a_stream_is_not_empty`, seen to fail on the old code.

**A regression** (`wrapper_that_calls_file_is_refused`, found by a tester (a model), area `rmap`). `file` opens a file unless its size is 0, so it became the fork
point, and the job was refused. A profile now gives it the empty file. `test_wrapper_can_ask_file_for_the_type_of_the_input` was seen to fail before.

The same tester's `node_sees_empty_substitute`: Node.js calls `statx` through `syscall`, which now reports the size too.
`test_statx_through_syscall_gives_the_size_of_the_input` was seen to fail before.
