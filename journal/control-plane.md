# The control plane: level-triggered from etcd

## Problem

Clones, their hosts, the coordinator and etcd can each fail at any step, and the promises about the
member list and the results must hold through all combinations. Start latency allows about four
network round trips and two etcd writes.

## Options

None of these was built twice; they were decided by counting failure cases and round trips.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the truth lives | etcd records, which every participant watches | A coordinator that pushes events: its successor would have to rebuild what each host had been told |
| Member list | Inside the fork record; a member key appears only when the member changes | One key per member at the commit: etcd allows 128 operations per transaction and a fork has up to 256 clones |
| Coordinator liveness | A key in the fork's prefix under the host's lease, so its loss arrives on the watch that exists anyway | A second watch per participant on the coordinator's host key |
| Releasing clones | One idempotent call that the coordinator repeats until it is answered | Release on the watch event: a reservation that expired just before a delayed commit would leave a listed clone that nobody runs and nobody reports. With the call, NOT_FOUND ends that attempt |
| Barriers | A counter in each member record | Arrivals in the coordinator's memory: one round trip instead of an etcd write, but a member that arrived, timed out and exited would be forgotten at a takeover |
| Guest socket | One connection per API call, identified by peer PID | A connection per handle: it needs request multiplexing, breaks at a daemon restart, and is a socket that a second fork would have to carry |
| Spares | Asked only when a host refuses or exceeds 3 times the median call plus 50 ms | A fixed 5% surplus from the start: the first 64 to answer differ from fork to fork, so some clones of a warm fork would land on cold hosts, and restored spares receive pages of a fork that they never join |
| Shutdown | Crash-only: revoke the lease and exit | Orderly destruction: a second path beside the one that SIGKILL needs anyway |

## Details that were not obvious

- etcd 3.4 can revoke live leases after its leader stalls. Failing every clone on such a host would
  use up attempts across the whole pool at once, so a host must also be silent
  (`failure-detection.md`).
- A clone that has committed keeps running and keeps faulting, so "final" and "exited" are separate
  fields, and the snapshot lives until the last exit.
- A restored clone is released by whichever assignment names its host. A delayed release of an
  earlier attempt could claim it, so a release must carry a store revision newer than the restore.
- A message whose delivery has an unknown outcome must not be sent to the next attempt as well: the
  first may have consumed it.
- A parent found again by a restarted daemon would start at barrier 1 and pass it at once, which is
  a wrong answer. Its barriers and messages fail instead.
- A removed fork also has no coordinator key. The first takeover rule would have created its record
  again, with expected revision 0.
