# A clone whose host received no datagrams was not restarted

**Found by.** A tester (a model), area `transport`. Scripts:
`blocked_page_port_fails_clone_without_restart.sh`.

**Symptom.** It failed in its first attempt beside two complete memory servers.

**Cause.** Every source timeout was final.

**Fix.** The attempt is retriable if a complete standby answers a control call. The parent's host
also answers after its snapshot has exited, but then it reports each fault as a miss. So it counts unless the clone's host has had such a report. A clone that needs a
changed served file can now use all its attempts.

**Test.** `test_clone_whose_host_receives_no_pages_restarts_if_a_standby_has_them`. It failed with
0.4.0's programs.
`test_clone_whose_host_receives_no_pages_restarts_without_a_standby` failed while only standbys counted.
