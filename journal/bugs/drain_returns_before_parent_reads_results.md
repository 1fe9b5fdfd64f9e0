# `drain` returned while a parent still read its results

**Found by** a tester (a model), area `operator`.

**Symptom.** The daemon's stop after the drain fails the parent's remaining reads. The results stay readable with `flockfork results`.

**Cause.** A drain counted only unfinished forks.

**Fix.** The draining host also reports each fork whose parent holds its handle and has not read an uncollected result to its end. `drain` names
such a fork and waits. Waiting for every open handle would hang for an idle notebook. Waiting only while reads are recent would fail a parent
that computes between them.

**Cost.** A parent that keeps its handle and never reads delays `drain` until `flockfork results` or `remove`. A second read of a result is not awaited.

**Test.** `test_drain_waits_for_a_parent_with_an_unread_result`, with each of the five ways to end the wait. Seen to fail on the old code.
