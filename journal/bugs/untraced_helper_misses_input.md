# Some helpers without the shim still found no input

Found by a tester (a model), area `clients`.

**Symptom.** A wrapper inspected the substitute of a compressed input, got `ENOENT`, and chose another preset. `map` exited 0 with no mapped read.
The helper ran through `system` or `popen` without `LD_PRELOAD`, was a script of a static interpreter, or was a Go program under `apptainer exec`.

**Cause.** No tracer started. glibc spawns those shells through no exported symbol, the test of linkage read only ELF headers, and Apptainer was exempt as a mere launcher.

**Fix.** `system` and `popen` get a command that executes the shell again under the tracer. A script has the linkage of its interpreter. Apptainer is traced like any Go program,
until its command loads the shim.

**Cost.** With a substitute, Apptainer starts under `ptrace`, and its helpers, such as the FUSE server of an image, stay traced. That was not measured.

**Test.** `test_shell_of_libc_is_checked_without_the_shim`, `test_script_with_a_static_interpreter_is_checked`, `test_container_passes_a_substitute_only_to_the_shim`.
