# Rate-limited multicast never changed to the relay

Found by a tester (a model), area `transport`: `rate_limited_multicast_never_changes_to_relay`.

**Symptom.** With multicast limited to 1% of the link, 8 hosts had 83 of 256 MiB after 60 s, and the server had sent 995 MiB.

**Cause.** One multicast datagram in six probe intervals counted as delivery, and a policer adds no delay.

**Fix.** The server compares each member's count of multicast datagrams with the progress of the stream, and suspends multicast if most
members miss a third. The first version missed a limit of 10%, because repairs by multicast completed the count; they are no longer counted.

**Test.** `OverloadTest.RateLimitOnMulticastSelectsTheRelay` in `tests/simulator/overload_test.cc`. It failed before the fix.
