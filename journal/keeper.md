# Keeping userfaultfds open when the daemon dies

## Problem

When the last descriptor of a userfaultfd closes, a waiting fault is answered with zeros
(`MissingPageReadsAsZerosOnceTheDescriptorCloses` shows it). The descriptor of a `fork(2)` child appears
in the daemon's table during `read(2)`, so there is no moment at which it could first be passed on.

## Options

| Option | Result |
|---|---|
| The guest holds a copy | Rejected: it bypasses `vm.unprivileged_userfaultfd`, and does not cover children |
| Parent-death signal | Rejected: it is sent after the descriptors have closed |
| Pass each descriptor to a second process | Rejected: the daemon can die between the read and the send |
| The clone's init process shares the table | Rejected on reading `do_exit`: it closes its files before it kills its namespace |
| A keeper process created with `CLONE_FILES` | Chosen first, and now in `experiments/keeper_process`. If SIGKILL ends both, the clone reads zeros |
| A third process, or a holder that is the init of an outer PID namespace | Rejected: any set of processes can be killed together, and `do_exit` closes files first there too |
| A descriptor in flight in a Unix socket | Rejected: somebody must hold the socket. The guest could receive from it, and a cycle is collected |
| An AIO poll request in the clone | Rejected: `fork(2)` does not inherit the context, and a child can outlive the clone |
| Registered files of an io_uring that the clone has mapped | Chosen |

## Pins

The reference must be owned by what it protects, the address space. A mapping holds its file, `fork(2)`
copies mappings, and an io_uring is a mappable file that holds other files. The guest has no descriptor
for the ring, and `/proc/PID/map_files` cannot open an anonymous inode, so it cannot reach the
userfaultfds. A userfaultfd holds `mm_count`, not `mm_users`, so there is no cycle.

That leaves the instant between reading a fork event and registering the child's descriptor. In
`fs/userfaultfd.c`, `dup_userfaultfd` appends one entry for each distinct userfaultfd in the order of
the mappings, and `dup_userfaultfd_complete` waits for them one after another, killably, before the
child exists as a task. A second userfaultfd on one page is therefore a barrier. The daemon reads it
only after it has pinned the child.

| The daemon dies | Outcome |
|---|---|
| Before it reads the first event | The fork waits there |
| Between that read and the pin | The child's userfaultfd is released, but the fork waits at the barrier |
| Between the barrier's read and the pin of the child's barrier | The child runs, pinned. Its own forks wait at the first event |

What did not work:

- Sending the ring to the clone: `SCM_RIGHTS` refuses an io_uring with `EINVAL`. The clone creates it,
  and the daemon takes it with `pidfd_getfd`.

The cost is a dependency on io_uring, three inaccessible pages in each clone, and a second event for
each `fork(2)`. The keeper is not kept as a fallback for hosts that disable io_uring, since those hosts
would keep the wrong-data case. Without the mapping, `test_reader_that_outlives_its_daemon_stays_blocked`
fails for both readers.

## Details of the keeper process

- The survivor waits until either every namespace's init has exited or every userfaultfd reports a dead
  address space. The first alone can hang on an unreaped zombie, and the second on a clone shell that
  was never attached.
- It lists userfaultfds from `/proc/self/fd`, for the reason above, and closes all other descriptors
  first: the restarted daemon needs its ports, and a killed clone can be waiting for a FUSE reply.
- If the keeper dies, the daemon kills its clones and exits. Starting a new keeper would mean forking a
  large multi-threaded process.

## Result of the keeper process

    FLOCKFORK_KILL_COUNT=500 /usr/bin/python3 -m pytest tests/pool/test_daemon_death.py

1,000 daemons were killed with SIGKILL, 500 with a blocked clone and 500 with a blocked child, at a load
average of 30 to 160. No reader got past its read.

The first version of that test stopped the server with SIGSTOP and left prefetch on. The readers
sometimes got their page, correctly, before they could block. It now isolates the server's link and
turns prefetch off.
