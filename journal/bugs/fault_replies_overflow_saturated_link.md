# Fault replies caused a retry storm on a saturated link

**Found by.** A developer (a model), in the simulator; `page-cross-traffic.md` lists it as not solved.

**Symptom.** 16 clones without prefetch on 8 Mbit/s made the server send 29 images by multicast. On the relay it had sent 50 after 60 s, and
no clone had finished.

**Cause.** Control intervals run only while bulk data flows. A stream of fault replies and their repairs stayed at its initial 25 MB/s.

**Fix.** If a stream sends more repairs than new data in 500 ms, and its median member reports a queue, its rate becomes half of what it
has sent, or what that member has received if that is more. Random loss makes no queue, so it still does not lower the rate.

The first version used only what the member had received. A run of new seeds with 64 clones showed that this was a regression: relays that had lost their
first frames fell to the minimum rate, at which the repairs for single members took 30 s (seed 8200047: 56 s, now 12 s). `RepairsAfterTheStartDoNotCollapseTheRateOfManyRelays`
has a scenario that finished neither with that version nor before it.

| `page_simulator`, multicast and relay | Images before | Images after | Wire times after |
|---|---|---|---|
| 16 clones, 8 Mbit/s, no prefetch | 28.6 and over 50 | 1.1 and 2.5 | 1.2 and 4.2 |
| 8 clones, 10 Mbit/s, server 100 times as fast | 1.4 and 1.5 | 1.4 and 1.5 | 1.4 and 1.7 |
| 8 clones, 2 Mbit/s, server 500 times as fast | 20 and 114 | 19 and 118 | 2.3 and 1.7 |

The last two rows are from the first version. Two further reported cases did not stall before the fix. With 66 simulated hosts on one core, 64 clones read 16 MiB in 2.9 and 4.7 s, and the server
sent under 1.1 images. A server with ten times the link rate and 16 TCP connections sent 1.04 images.

**Remaining.** The last row: the rate never falls below 4 Mbit/s. The clones finish, but most datagrams are dropped
(`test_slow_links_overflow_queues`). Letting this rule lower that minimum to 0.5 Mbit/s changed nothing (21 and 111 images), and was undone.
Such a queue holds less than the smallest frame, and the server kept removing members and changing its fan-out.
64 relays on 30 Mbit/s with queues of 64 KB also still overflow: 66 images in 12 s, unfinished.

A second attempt needed no delay signal. It lowered the rate if repairs exceeded new data and most members still lacked data from before the last 500 ms.

| Version | 2 Mbit/s, multicast | 2 Mbit/s, relay, limit 60 s | 64 relays, limit 20 s |
|---|---|---|---|
| Unchanged | 13.8 images, 2.2 wire times | The table above | Unfinished |
| The best member's rate, if most datagrams arrive nowhere | 13.3 images, 3.1 | Not measured | 25.6 images, unfinished |
| Otherwise also half of the sent rate | 11.0 images, 2.7 | 14.4 images, unfinished | 8.3 images, unfinished |
| Also a minimum of 0.5 Mbit/s | 6.4 images, 3.6 | 7.4 images, unfinished | 8.2 images, unfinished |

It was undone: the server sent less, but the clones finished later or not at all. On 2 Mbit/s the server removed members 100 to 200 times. With 64 relays,
84% of the received bytes were duplicates, probably because a repair that two members request is relayed to all.

**Test.** `OverloadTest.FaultRepliesAloneLowerTheRateOnASaturatedLink`. Its scenario is the first row.
