# Capture apart from launch

## Problem

`ForkLaunch` inspected and captured the guest, chose hosts, waited in the queue and wrote etcd, in one file of 517 lines. It owned the snapshot and read the
guest's process during placement. So an image served one fork, and each job of a resident parent captured it again.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Order | Capture, then launch | Adds the placement, a write to etcd and the reservations to the capture's time |
| | Reserve, capture and launch as three public steps | Every caller would have to abort a half-made record |
| | A launch takes a summary and a future of the image | Chosen. A finished image is a future that is ready, so both cases run one sequence |
| Generations | All launches share one | A pager opens a generation once, and its page group and key belong to one fork |
| | A new ID for each launch | The parent's history records an ID at the capture, and later deltas name it. No host would have that base |
| | The first launch takes the capture's ID, and later ones a new ID | Chosen |
| Member 0 | The captured process | Needs a live guest |
| | Any process, or none | Chosen |

## Cost

`bench/interface_latency.py --clones 4`, before and after, alternately on 6 cores of a VM whose load average was 50 to 65. Each figure is the median start latency of one run, in ms.

| Parent | Before | After |
|---|---|---|
| C, 10 MiB, 25 forks | 32.8, 28.5, 37.7 | 32.5, 35.8, 32.5 |
| Python | 117.6, 106.5, 127.5 | 109.6, 120.1, 109.6 |
| `map` | 56.3, 52.2, 66.3 | 50.1, 59.1, 55.9 |
| C, 256 MiB, 9 forks | 99.3, 111.8, 65.4 | 69.7, 132.7, 55.3 |
| Python | 106.9, 113.5, 112.0 | 112.0, 111.6, 100.7 |
| `map` | 138.2, 159.0, 143.3 | 158.5, 175.7, 148.5 |

At 256 MiB `map` was slower in all three pairs, but its single forks took 46 to 229 ms. I then ran the small parent, where a change of the sequence would weigh more, and
it shows no difference beyond the noise.

[stored-images.md](stored-images.md) continues from here. Every launch now has a random generation ID, and the image has an ID of its own.
