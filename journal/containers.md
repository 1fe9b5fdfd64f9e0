# Forking from containers

Pipelines run aligners under Apptainer, and Slurm and systemd give jobs a private `/tmp`. All such parents got
`ENOTSUP`, and only after the index had loaded.

## The clone's files

| Option | Verdict |
|---|---|
| An empty root with `/proc`, `/dev` and `/tmp` | Not built. A parent with only a private `/tmp` would lose imports, subprocesses and shared storage. |
| Serve the parent's whole view through FUSE | Not built. Every lookup would depend on the parent's host, which a fork otherwise outlives. It is the only option that gives a clone further files of the image. |
| Mount the image on each host | Not built. Only the guest's environment names the image, and root would parse a user's file system. |
| **Translate each mount into a path of the daemon** | Chosen. The device and root fields of two `mountinfo` files suffice, so the host's own mounts cost no `stat`. A subtree that equals the host's is one recursive bind. |

- bubblewrap builds `/` and `/dev` from links on a tmpfs, so the structure of a private tmpfs is copied.
- A missing source is not an ordinary empty directory, because `listdir` would silently return nothing.
- Paths can change between the fork and a restart. A guest could replace a source with a link, or rename the
  directory above a mask. So no link is followed, inodes are compared on shared file systems, and on the others those
  directories become mount points. File system IDs alone cannot tell the two kinds apart, because machines from
  one disk image have equal ones; the boot ID does.
- The root is mounted on top of the old one and entered with `chroot`. `pivot_root` fails on a diskless host whose root
  is the initial ramfs. `..` cannot leave a mount that covers the root, which a test with `CAP_SYS_CHROOT` confirms.
- The substitute for a missing working directory was a deleted directory in the host's `/tmp`, whose `..` would have led
  out. It is now on a detached tmpfs.
- Wrong guess: a symbolic link can be bind-mounted like any entry. The mount succeeds, and lookups through it give `ENOTDIR`.

## User namespaces

Three rules conflict. A userfaultfd for kernel faults needs the daemon's user namespace. Only a single-threaded process
can enter another. And `clone3` with a thread ID needs a capability in the namespace that owns the PID namespace. So init
creates a second PID namespace, owned by the new user namespace, and starts the guest there with its own credentials.
The guest restores its memory, sets its IDs, enters the user namespace and only then creates its threads. PID 1 of the
inner namespace is not dumpable, which protects it from the guest's capabilities.

## seccomp

Filters are read with `PTRACE_SECCOMP_GET_FILTER`, and suspended during the restore. Those that all threads have are
installed before the threads exist, since `TSYNC`, which the file guard uses, compares filters by identity. A filter could
forge the result of the Landlock test or of `PR_GET_SECUREBITS`, so it is suspended for an injected call, once the entry
stop has shown that the call is the expected one.

The other threads test themselves for Landlock under their filters, so a filter could hide a domain. Suspending it there
would run the guest's code unfiltered, and an injected `kcmp` for every thread costs two wake-ups each. It is therefore
injected only after an error, or if some filter can return errno 0.

## Faults that a review found

Each was first reproduced by a test, except the last two, which come from reading.

| A clone gained | Because | Now |
|---|---|---|
| Files below a mount of its host | Root may bind without the submounts, and a recursive bind skips unbindable ones. For a user, they are locked. | A placeholder covers each. |
| A mount below a directory of mode 0700 | That directory was missing, and its substitute has mode 0111. | The capture tests the parent's access. |
| An unreachable source | It only had to have the same inode number, which ext4 reuses and a FUSE server chooses. Optional mounts had no test at all. | Only on a local file system, with the same birth time |
| A directory that an ACL denies, and symbolic links despite `nosymfollow` | The tmpfs that takes a missing mount point copied only the mode. | It gets the guest's real access and the flag. |
| User namespaces despite `--disable-userns` | The limit belongs to an enclosing namespace, which is not rebuilt. | Refused |
| Other owners of files | An ID-mapped mount passed for its source. | Missing |
| `CAP_DAC_OVERRIDE` during the lookup of sources | Capabilities of root's user namespace counted on the host. | They do not. |

## `map` outside the container

| Problem | Options | Choice |
|---|---|---|
| The shim needs 30 libraries | Static linking failed: Debian's Abseil archives have `R_X86_64_TPOFF32` relocations, and ISA-L has no archive. Binding each library would add 30 mounts to every task. | Copies in `lib/flockfork` |
| The control socket is in a hidden `/tmp` | An abstract socket fails without a network. Rewriting bubblewrap's arguments misses wrapper scripts. | An inherited `O_PATH` descriptor of the socket. One of its directory would lead out of the sandbox. |
| Clones cannot see `flockfork-encode` | Binding the daemon's copy shows files that the parent cannot see. Open descriptors would be restored for every task. | The parent maps the encoder and its libraries, and each worker runs copies from memfds. |
| A bound socket is dead after a restart of the daemon | Binding its directory exposes `admin.sock`. | A subdirectory with a hard link |
| The program is PID 1, which is init's ID in a clone | Another thread ID would contradict the one that glibc has stored. | The shim forks at the start. |
| Python's `except ImportError` silently chose a fallback for a module of the image | The paths of an overlay's layers are the guest's claim, so they are not bound. | The clone raises another error for a name that the parent has listed. |
| The refusal came late | A separate list of checks would repeat those of the capture, and miss Landlock and killing filters. | A real capture of a child at the program's start. It took 14 to 46 ms at a load average of 100, for each process whose arguments name the input. |

## Start latency

    bench/interface_latency.py --clones 8 --size-mib 64 --forks 11 --containers

The cases alternate within each run. Other work kept the load average of the 32 cores between 80 and 100, so the
fastest fork of all three runs is given too. Times are in ms.

| Case | Medians | Fastest | Worst |
|---|---|---|---|
| C, outside | 134, 53, 90 | 40 | 624 |
| C, private `/tmp` | 146, 55, 73 | 37 | 635 |
| C, bubblewrap | 138, 58, 92 | 39 | 564 |
| C, Apptainer | 136, 65, 83 | 38 | 599 |
| Python, outside | 222, 166, 187 | 86 | 579 |
| Python, private `/tmp` | 210, 157, 218 | 81 | 465 |
| Python, bubblewrap | 257, 208, 159 | 86 | 510 |
| Python, Apptainer | 215, 127, 181 | 83 | 517 |
| `map`, outside | 268, 199, 268 | 151 | 654 |
| `map`, private `/tmp` | 253, 214, 269 | 154 | 683 |
| `map`, bubblewrap | 281, 187, 225 | 156 | 925 |
| `map`, Apptainer | 287, 180, 290 | 156 | 722 |

Two of 27 medians exceed the target of 20%, by 22% and 25%, and the noise is as large in the other direction. An earlier
run with 4 clones and 15 forks, at a load of 30 to 40, gave -8% to +9%. The mounts and the network namespace are created
on other threads while the memory is restored; a serial variant was not measured.
