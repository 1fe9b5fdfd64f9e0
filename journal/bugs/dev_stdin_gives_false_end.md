# `/dev/stdin` gave a false end of the input

Found by a tester (a model), area `memory`. Scripts: `dev_stdin_gives_false_end`.

**Symptom.** A clone that opened it read nothing and succeeded.

**Cause.** Descriptor 0 was `/dev/null` with access mode 3, and the path opened the device anew.

**Fix.** The device is now opened through a detached mount that then becomes `nodev`, so a second open gives
`EACCES`, also for root. An `O_PATH` descriptor would break `poll` and `fcntl`, and the write end of a pipe
would make the reader hang.

**Test.** `test_standard_input_cannot_be_reopened_in_a_clone_or_its_clone`. It fails without the fix (seen).
