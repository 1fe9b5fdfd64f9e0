# Repair under loss

## Problem

At 1% independent loss, 47% of datagrams miss at least one of 64 receivers. The server may send 1.15
copies, and at most 5% of what a host receives may be duplicates, also at 5% loss.

## Options

`experiments/fan_out` builds all three on real sockets, with the same blocks, sealing and pacing. Its
parity is a Reed–Solomon code from ISA-L, sent on request: a receiver says how many datagrams of a block it
lacks, and the server multicasts parity until the worst receiver can decode. That needs fewer bytes than
any fixed share of parity.

    experiments/fan_out/run_local.sh 64 '--link-mbit 200 --loss-percent 1 --mtu 1500' \
        '--link-mbit 200 --size-mib 32 --mtu 1500' '--repair server' '--repair siblings' \
        '--repair parity' '--repair parity --block-bytes 280000'

64 receivers on multicast, on an idle 32-core machine, three runs each; W is 1.34 s. Copies include the
experiment's headers, 0.8% at MTU 9000 and 4.3% at MTU 1500. Duplicates are those of the worst host. The
delay is a block's median, and the CPU time the server's, which includes the emulated switch.

| Method | MTU | Loss | Seconds | Server copies | Duplicates | Delay, ms | CPU s/GB |
|---|---|---|---|---|---|---|---|
| Server unicast | 9000 | 1% | 2.36, 2.40, 2.58 | 1.66 | 0 | 0.5 | 17 |
| | 9000 | 5% | 6.46, 6.71, 7.09 | 4.41 | 0 | 0.7 | 42 |
| | 1500 | 1% | 2.51, 2.55, 2.73 | 1.72 | 0 | 3.4 | 49 |
| | 1500 | 5% | 6.83, 6.88, 8.64 | 4.54 | 0 | 18 | 104 |
| Parity over one block: 8 or 45 datagrams | 9000 | 1% | 1.67, 1.67, 1.85 | 1.16 | 12.5% | 0.5 | 17 |
| | 9000 | 5% | 2.11, 2.13, 2.14 | 1.34 | 21% | 0.6 | 30 |
| | 1500 | 1% | 1.68, 1.70, 1.83 | 1.10 | 4.7% | 2.8 | 38 |
| | 1500 | 5% | 2.01, 2.25, 2.28 | 1.20 | 9.1% | 10 | 51 |
| Parity over about 200 datagrams | 9000 | 1% | 1.52, 1.72, 1.73 | 1.04 | 2.3% | 10 | 11 |
| | 9000 | 5% | 1.84, 1.84, 1.85 | 1.10 | 4.6% | 16 | 14 |
| | 1500 | 1% | 1.61, 1.77, 1.79 | 1.08 | 2.0% | 7.8 | 27 |
| | 1500 | 5% | 2.06, 2.08, 2.16 | 1.14 | 4.2% | 7.5 | 42 |
| **Siblings** | 9000 | 1% | 1.46, 1.63, 1.64 | 1.01 | 0 | 0.5 | 7.8 |
| | 9000 | 5% | 1.67, 1.69, 3.42 | 1.01 | 0 | 8.4 | 8.4 |
| | 1500 | 1% | 1.54, 1.57, 1.72 | 1.04 | 0 | 2.0 | 9.3 |
| | 1500 | 5% | 1.77, 1.78, 3.54 | 1.05 | 0 | 3.6 | 12 |

The times end with a TCP report from each receiver over the same lossy links. Its retransmission timeouts
are the likely cause of the steps of 0.2 s and of the two slow runs, whose block delays were normal.

Siblings send the fewest bytes, cause no duplicates and spare the server's CPU, and the code is needed for
slow receivers anyway. Parity meets the limits only over 200 datagrams, and a faulted page that is lost then
waits for its whole group. It would win where hosts cannot reach each other. The product keeps server
unicast as `transport.repair_source=server`; in the simulator it took 1.97 W at 1% loss against 1.10 W.

**A mistake in the experiment** first made parity look far worse, with 4.5 copies at 5% loss: each repeated
request added parity, although the earlier parity was still queued.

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

## MTU 1500 with 1% loss

Real daemons took 4 to 5 W and sent up to 1.49 copies, where the simulator took 1.17 W. The pool's loss
was independent for each datagram, as intended. There were three other causes, all of them CPU time, which
the simulator did not model. 16 clones, 256 MiB, 1 Gbit/s, on 16 cores of a busy machine.

| Cause | How it showed | Fix | After |
|---|---|---|---|
| The pool segmented for all 16 receivers on the server's I/O thread | Multicast: 3.4 and 4.1 W with 1.02 copies. The server used 28 to 31 s of CPU time per GB | Segment at the receiver ([local-pool.md](local-pool.md)) | 10 s per GB |
| One map entry for each missing datagram, all scanned every millisecond. A block that a relay sends early leaves thousands | Relay: 3.7 and 4.6 W, 1.6 and 1.7 copies. The scan took a fifth of the I/O threads' time; late hosts then took unread input for loss, and requested 100,000 datagrams each for 2,000 lost | Ranges, timeouts that count only read input, and the cheaper data path ([page-cpu-cost.md](page-cpu-cost.md)), made together | 1.03 to 1.19 copies |
| A relay forwarded an incomplete block at once, so its loss became everyone's. When its repair was slow, the members' requests reached the server, whose queue grew to 2 s | 56% of the requests for single fragments were repeated | The relay holds the block until it is complete, and retries back off | Alternately: 1.04 and 1.10 copies before, 1.03 and 1.03 after. In the simulator 1.24 W became 1.19 W with 64 clones |

At 500 Mbit/s these cores then took 1.15 to 1.27 W. At 1 Gbit/s an idle 32-core machine still took 1.36 to 1.50 W on
multicast and 1.37 to 2.16 W on the relay, with 1.02 to 1.03 copies. Each daemon uses 7 to 12 s of CPU time per GB
there, and a multicast server cannot exceed 8 on its one I/O thread. Most of the I/O threads' time is the kernel's work
for single datagrams, which a network card's receive offload would merge again and the pool's lossy link does not.

One in three cold forks also started 1 s late at 1% loss, because a control connection had lost its SYN
([control-connections.md](control-connections.md)).

**Wrong guess:** that the server should ignore requests for a block that its relay may still be
forwarding. It changed nothing in the case that suggested it, 256 clones at MTU 1280, where the blocks had
really been dropped. There the budget for requests to siblings, 128 datagrams, was the limit. At 1 MiB the
server sent 1.06 copies in place of 1.25.
