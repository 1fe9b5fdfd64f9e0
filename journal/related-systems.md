# Related systems

| | Flockfork | SnowFlock | Live migration | Image streaming | Sandbox schedulers |
|---|---|---|---|---|---|
| Unit | Linux process | Xen VM | VM | Container or disk image | Container or microVM |
| Shape | 1 to N; the parent continues | 1 to N; the parent continues | 1 to 1; the source ends | Store to N | Store to one at a time |
| State | Memory at the call | Memory at the call | Memory that keeps changing | Files built earlier | A template built earlier |
| What is sent next | Any sibling's fault, then dense regions | Any sibling's fault | Dirty pages, or one guest's faults | Each reader's own misses | Each sandbox's own misses |
| Source traffic | About one image, less after compression and reuse | About one working set | One image plus resent pages | One image per reader, less caches | One template per cold host |
| Without IP multicast | Striped relay | Unicast to each clone | Not needed | Not needed | Not needed |
| Slow receiver | Leaves the group and catches up | Lowers the average rate | Slows its own transfer | Slows its own reads | Slows its own start |
| Source dies | A standby takes over | Not described | Post-copy loses the guest | Read from another replica | Start again |
| Afterwards | IDs, messages, barriers, results counted once | IDs, private network, join | The same identity | Unrelated instances | Unrelated instances |

The SnowFlock column follows its authors' chapter in *The Architecture of Open Source Applications*.
