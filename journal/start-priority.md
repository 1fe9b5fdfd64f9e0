# Removing the priority boosts of a start

Release 0.3.0 raised the autogroup weight of an idle daemon, a coordinator, a forwarder and a starting clone
(`pool-scale.md`). The kernel ignores autogroups in any CPU cgroup but the root, so under systemd's CPU controller
none of that acts. The boosts still needed process-wide state, a 20 ms timer in the participant and a hook in each
step of a start.

## Measurement

"Without" is the 0.3.0 daemon with the string `/autogroup` patched, so it differs in nothing else. "Split" is
`92f2956`, which has `host-roles.md` and also other changes to the launch and the restore. "Cgroup" puts the whole
pool into one CPU cgroup. Each cell is the median start latency in ms of one run of `bench/load_generator.py`, with
16 MiB images, on 6 cores. The variants alternated. Builds and tests kept the 32-core machine at a load average of
40 to 176, so only large differences mean anything.

| Load | Scheduling | 0.3.0 | Without | Split |
|---|---|---|---|---|
| 40 hosts, 20 forks of 12 clones at 7,200 per hour | Autogroup | 209, 227, 84 | 387, 541, 100 | 452, 1,105, 102 |
| | Cgroup | 2,517, 3,987, 285 | 565, 2,250, 100 | 4,908, 295, 113 |
| 17 hosts, 15 forks of 16 clones, one at a time | Autogroup | 98, 116, 111 | 87, 136, 121 | 106, 187, 135 |
| | Cgroup | 113, 159, 195 | 136, 136, 181 | 200, 123, 241 |

The second row failed as a measurement: the one cgroup competed with each other session of the machine, and 1, 8
and 4 forks failed in its three slowest runs. The fourth row shows no gain in a cgroup, as expected. On saturated
cores with autogroups, the boosts did gain up to a factor of 2.4.

"Split" is slower than "Without" in five of the six pairs with one fork at a time. Runs of one variant differ by
as much, so that needs a quiet machine to decide.

## Decision

The boosts are removed. They help only a local pool, or a machine without the CPU controller, whose cores are
saturated, and load figures of such pools will be worse than those of 0.3.0. etcd keeps its boost, because a starved
etcd expires the leases of healthy hosts.
