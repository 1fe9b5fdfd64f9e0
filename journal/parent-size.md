# From a 4 GiB to a 40 GiB parent

Page delivery had never been run above 4 GiB. `bench/memory_scaling.py` delivers each size to one clone
over an uncapped link. Each row is one run on a newly started, otherwise idle 32-core virtual machine.

| Parent | Settings | Fork overhead | Pause (bare fork afterwards) | Peak growth of the daemons, MiB |
|---|---|---|---|---|
| 4 GiB | No cache, no standby | 9.3 s, 14.1 s | 7.1 (4.8), 5.7 (4.5) ms | Parent's host 66, 72; clone's host 69, 70 |
| 40 GiB | The same | 127 s | 273 (29) ms | 402; 371 |
| 4 GiB | Cache and standby | 7.8 s | 6.7 (5.2) ms | 88; others 104 and 114 above one and two images |
| 16 GiB | The same | 31.3 s | 15.7 (14.6) ms | 205; the others' copies were incomplete |

Time and memory are linear, and no defect in delivery appeared.

A first run of 40 GiB hit its limit of 230 s, which looked like a hang. Sampling the machine's memory
showed steady progress: the first write to a page of a new virtual machine costs 2 to 4 s per GB, in the
parent and again in the clone.

The pause of 273 ms was the first fork on that machine. A fork allocates 4 KiB of page table for each
huge page, here 80 MiB, which at 3 s per GB is 250 ms. That is an inference. On a machine whose free
memory had been used before, a first bare fork of 40 GiB took 30 ms, and nine pauses took 31 to 49 ms.
