# An outage of etcd used up the time for a restart

**Found by** a tester (a model), area `history`, as a lead.

**Symptom.** By reading, a clone that waited for a host during a long outage failed when etcd returned.

**Cause.** A round that could not read the hosts counted like one that found none.

**Fix.** Such a round starts the timeout again.

**Test.** `OutageOfEtcdDoesNotCountAgainstTheRestartTimeout`. Seen to fail on the old code.
