# `drain` returned while the host had or was about to get a clone

Found by a tester (a model), area `administration` and area `operations`. Scripts:
`drain_returns_while_a_clone_runs`, `drained_host_gets_starting_clone`.

**Symptom.** It printed `is drained` during a short lease expiry, and while a fork that had reserved the host
was still starting.

**Cause.** A host without a lease was listed without load, and reservations are in no record.

**Fix.** The load is counted with or without a lease. Each poll also asks the host for its reservations, and
from then on the host reads its drain flag before it accepts one. Counting all starting forks instead would
miss restarts and elastic growth. Cost: the drain of a dead host waits until the ledger has written off its
work.

**Test.** `HostWithoutALeaseIsListedWithItsClones`, and
`test_no_clone_starts_on_a_host_after_its_drain_has_returned`, which fails without the fix (seen).
