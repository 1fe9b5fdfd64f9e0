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
| A keeper process created with `CLONE_FILES` | Chosen |

## Details

- The survivor waits until either every namespace's init has exited or every userfaultfd reports a dead
  address space. The first alone can hang on an unreaped zombie, and the second on a clone shell that
  was never attached.
- It lists userfaultfds from `/proc/self/fd`, for the reason above, and closes all other descriptors
  first: the restarted daemon needs its ports, and a killed clone can be waiting for a FUSE reply.
- If the keeper dies, the daemon kills its clones and exits. Starting a new keeper would mean forking a
  large multi-threaded process.

## Result

    FLOCKFORK_KILL_COUNT=500 /usr/bin/python3 -m pytest tests/pool/test_daemon_death.py

1,000 daemons were killed with SIGKILL, 500 with a blocked clone and 500 with a blocked child, at a load
average of 30 to 160. No reader got past its read.

The first version of that test stopped the server with SIGSTOP and left prefetch on. The readers
sometimes got their page, correctly, before they could block. It now isolates the server's link and
turns prefetch off.
