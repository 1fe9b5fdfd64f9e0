# Repair under loss

## Problem

At 1% independent loss, 47% of datagrams miss at least one of 64 receivers. The server may send 1.15
copies, and at most 5% of what a host receives may be duplicates, also at 5% loss.

## Options

64 clones on multicast, 200 Mbit/s, MTU 9000, in the simulator (`page_simulator --clones 64 --link-mbit 200
--loss L`). Parity was not built into the protocol: its rows come from an idealized model,
`experiments/parity_repair.py`, which has perfect feedback and no delay.

| Method | Loss | Server copies | Duplicates | Overhead in W |
|---|---|---|---|---|
| Server unicast (`transport.repair_source=server`) | 1% | 1.73 | 0.2% | 1.97 |
| | 5% | The run exceeded 150 s of real time | | |
| Parity over one block of 7 datagrams | 1%, 5% | 1.16, 1.35 | 13%, 22% | |
| Parity over 44 datagrams | 1%, 5% | 1.06, 1.15 | 4.6%, 8.7% | |
| Parity over 200 datagrams | 1%, 5% | 1.03, 1.10 | 2.0%, 3.9% | |
| **Siblings** | 1% | 1.01 | 0.2% | 1.10 |
| | 5% | 1.04 | 2.0% | 1.15 |
| Siblings, on the relay | 1%, 5% | 1.04, 1.13 | 1.3%, 2.4% | 1.14, 1.29 |

Siblings win on every figure, and the code is needed for slow receivers anyway. Parity meets the limits
only with groups of 200 datagrams, and a faulted page would then wait for its whole group.

Repairing whole pages, without sequence numbers, would have been simpler. It was rejected by arithmetic: at
MTU 1500 a page spans three or four datagrams, so at 5% loss 13% of the bytes received would be duplicates.

## What went wrong

Nearly every failure was a repair requested for a datagram that was merely late.

| Symptom | Cause | Fix |
|---|---|---|
| Relay, 64 clones: 7% duplicates and ten removed members, without any loss | A blocked member gets its block up to 95 ms before the earlier ones, which then looked lost | Such datagrams are marked, and do not start the clock |
| Relay, 1% loss: 18% duplicates | A relay's repair overtook its own block, so the block's other 43 fragments looked lost | Only an original fragment starts a block's clock |
| Relay, 5% loss: stalls of 0.5 s | The server sent a repair through a relay that already had it, and a relay forwards only what is new | The requester is the relay |
| Relay, 5% loss: 1.26 copies | Members asked for what the relay itself was still waiting for | The relay flags incomplete blocks: 1.08 |
| 5% loss: 7% duplicates | The timeout learned only from first attempts, so once it was too short it never learned | A second repair raises it: 2% |
| 256 clones: 6.8 copies of a 4 MiB image | One block took its relay 380 ms, longer than any timeout | Smaller blocks in large groups, and timeouts that grow with the group: 1.13 |
