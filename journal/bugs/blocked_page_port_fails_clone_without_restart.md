# A clone whose host received no datagrams was not restarted

**Found by.** A tester (a model), area `transport`. Scripts:
`blocked_page_port_fails_clone_without_restart.sh`.

**Symptom.** It failed in its first attempt beside two complete memory servers.

**Cause.** Every source timeout was final.

**Fix.** The attempt is retriable if a complete standby answers a control call. Without a standby it
stays final, because the parent's host also answers after its snapshot has exited. A clone that needs a
changed served file can now use all its attempts.

**Test.** `test_clone_whose_host_receives_no_pages_restarts_if_a_standby_has_them`. It failed with
0.4.0's programs.
