# The local pool

The local pool has to run 1,000 real daemons on one machine, impair their links in ways that mean
something for a multicast protocol, and leave nothing behind, also when a test is killed.

## Who holds the namespaces

| Option | Outcome |
|---|---|
| `ip netns add` (a bind mount per host) | Not built. Every clone's new mount namespace would copy and pin 1,000 mounts, and a crashed test would leak them |
| One sleeping process per host | Not built. 1,000 more PIDs, and `fault kill` would have to spare them |
| One supervisor with a descriptor per namespace | Chosen. Commands get a descriptor over its socket, so there is no PID file that could go stale |

The supervisor is also the daemons' parent and a subreaper, so a container whose PID 1 does not reap
collects no zombies. Daemons get a parent-death signal, and the supervisor ends the pool if its
socket is deleted.

"Every process of a host" is found by comparing `/proc/PID/ns/net`. A cgroup per host would make
kill and pause atomic, but needs a writable cgroup tree and is one more thing to leak. The scan stops
all processes first. While there were keeper processes (`keeper.md`) it killed them last; the other order
let a clone read zeros, which no real power loss does. The price is that a parent without root cannot enter the namespace, and so is
out of reach of faults.

## No ARP

The neighbour table is shared by all namespaces and holds 1,024 entries by default, so all-to-all
traffic overflows it at 32 hosts. An ARP request on a 1,000-port bridge is also 1,000 packets. Static
entries for all pairs would be a million. Instead each host has a /32 address and one permanent
neighbour, the bridge, which routes unicast. Multicast is still bridged. That is two entries per
host, and permanent entries do not count against the limit.

## Loss

A veth pair passes a GSO packet whole, so a filter would drop up to 64 datagrams at once. With loss
on, a host therefore passes what it receives through an `ifb` device with `gso_max_segs 1`, and then
draws once per datagram. `tests/local/test_network.py` checks independence across datagrams and
receivers. Segmenting costs most of the network's speed, so it is off on links without loss.

The first version segmented at the switch port, which runs on the sender's thread. At MTU 1500 with 16
multicast receivers that charged the server 28 to 31 s of CPU time per GB, and limited it to a quarter of a
1 Gbit/s link. The `ifb` device comes after packet steering, and the same run then cost the server 10 s
per GB, against 9 s without loss. The loss column of the table below is from the first version.

## Packet steering

One raw sender (`experiments/raw_multicast`) reached only 0.53 Gbit/s to 64 receivers. A veth
delivers on the sender's CPU, so that CPU ran 64 network stacks and woke 64 processes per packet.

Gbit/s at the slowest of 64 receivers, 8,960-byte datagrams in GSO batches, no cap, two runs each,
on 32 virtual cores under other load (load average 6 to 16):

| CPUs that receive (RPS) | No loss | 1% loss |
|---|---|---|
| The sender's | 0.53, 0.54 | 0.17, 0.18 (with a 1 Gbit/s cap) |
| 4 | 1.90, 1.82 | 0.71, 0.65 |
| 8 | 2.65, 2.38 | 0.69, 0.56 |
| 16 | 2.22, 2.06 | 0.62, 0.49 |
| 32 | 1.10, 1.36 | 0.44, 0.39 |

The first guess, one CPU per host, was the worst of the steered options. The likely cause is that
each packet then interrupts 32 idle virtual CPUs, while eight stay busy and need few interrupts.
Eight is the default. Relay pools are not steered, since their senders already run in parallel.

## Readiness

`up` waits for the `READY=1` message of sd_notify(3). etcd already sends it, systemd needs it from
`flockforkd` anyway, and 1,000 daemons need no polling. Building the network of 1,000 hosts takes
about 8 s of the 15 s that `up` needs.

## Surprises

- CLI11 2.1 splits a value such as `[1,2]` of any vector option into two, which would silently
  change a guest's arguments. `AddProgramArgument` avoids that.
- gRPC starts one idle thread per core. At 45 threads per daemon, 1,000 daemons would have exceeded
  `pid_max`; with the count capped they have 15.
