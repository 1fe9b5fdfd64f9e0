# A late host with a smaller MTU got no pages

Found by a tester (a model), area `transport`: `late_host_with_smaller_mtu_gets_no_pages`.

**Symptom.** A restart failed with "page source lost" beside a healthy server.

**Cause.** The host joined at the start of a short stream, whose logged datagrams exceeded its MTU.

**Fix.** Such a host joins at the end of the stream and catches up by unicast.

**Test.** `FailoverTest.LateHostWithASmallerMtuGetsThePagesOfAShortStream` in `tests/simulator/failover_test.cc`. It failed before the fix.
