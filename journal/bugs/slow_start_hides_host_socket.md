# A slow start hid a host's socket from its clones

Found by a model, from one failure of `test_host_keeps_its_identity_sockets_and_scratch_space` on a busy machine.

**Symptom.** A clone got `ECONNREFUSED` at a socket on which a program of each host listens.

**Cause.** A host looked for such sockets only in the startup answers of the parent's host, and waits 1 s for those. A slow listing or the scan of mappings can take longer.

**Fix.** Without those answers, the host looks each of its sockets up, for at most 5 s in total.

**Test.** `test_host_keeps_its_socket_if_the_working_directory_is_slow_to_list`, seen to fail on the old code.

**Cost.** After such a slow start, a call for each directory on the path of a socket.
