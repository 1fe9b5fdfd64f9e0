# Slurm allocations

## Problem

A fork inside a Slurm job took any host of the pool, including nodes that Slurm had given to other users, and its
clones outlived the job.

## Where the default comes from

| Option | Verdict |
|---|---|
| `flockfork run` and `map` export the node list | Misses programs that call the library under `srun` |
| The daemon reads `/proc/PID/environ` | Shows the environment at `execve`, not a later `setenv` |
| The library sends the variables as they are, and the daemon expands them | Chosen. The library needs no allocation and no parser, and `--clone-hosts` gets the same notation |

Short names are matched at placement, and not resolved once at the fork, so a node that is down at that moment can
still take a restart.

## How a host learns of allocations

| Option | Verdict |
|---|---|
| A job ID from the guest | Any user can forge it |
| libslurm | Its soname changes with each release, and sites build their own Slurm |
| The node's step daemons, as `pam_slurm_adopt` asks them | No load on slurmctld, but a node without a step has none unless the site sets `PrologFlags=Contain`. Clone hosts are exactly such nodes |
| Prolog and epilog scripts | The prolog has the same gap without `PrologFlags=Alloc`, and a missed epilog admits a user forever |
| `squeue --nodelist` at a fixed interval | Idle hosts poll too, and the pool's rate grows with its size |
| `squeue --user` for a new clone, then `squeue --jobs` while it runs | Chosen. Needs no change to `slurm.conf`. The interval grows with the pool |

Only the chosen options were built. The check is part of the restore call, which already carries the owner's user ID.
A grant is reused for 1 s. A refusal never is, because `salloc` followed by `map` would hit it; such a call waits for
the next query instead.

`slurm.require_allocation` is off by default, because a host without Slurm would refuse every clone.

## Cost

Five alternating pairs of two-clone forks on two local pools, on a machine that was busy with compilation:

| Setting | `start_ms` |
|---|---|
| Off | 82, 62, 39, 29, 27 |
| On | 110, 70, 45, 41, 41 |

The median difference is 12 ms, for one `squeue` on each host. `sdiag` showed that `squeue --user=0` requests all
jobs, so root's admissions cost slurmctld more than those of other users. The rate of 25 polls per second at 1,000
hosts is computed, not measured.
