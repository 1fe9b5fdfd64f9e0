# A resident STAR watched its own temporary files

Found by a tester (a model), area `pipelines`.

**Symptom.** Every job was refused once another STAR had started in that directory.

**Cause.** STAR creates these files and opens them again for reading and writing, which counted as loading them.

**Fix.** A file is ignored if the program has created it and has it open for writing at the fork point.

**Test.** `test_open_output_that_the_program_has_created_is_ignored`. Seen to fail on the old code.
