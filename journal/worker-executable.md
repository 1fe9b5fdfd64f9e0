# The worker as a program of its own

The [worker](map-worker.md) was a copy of the aligner with the shim. It had to suspend the aligner's threads, and could
share no library with it. So it had a renamed copy of ISA-L, no protobuf, and no place for htslib or an S3 client.

## Who starts it

| Option | Outcome |
|---|---|
| The daemon, as a further process | Not built. It would repeat the restore of credentials, filters, mounts and cgroups, and need a second kind of member |
| The clone calls `execve` | Chosen. The kernel keeps all of those, and the PID by which the daemon knows the clone |

`execve` would give root the capabilities back that the program has dropped, so the clone sets `no_new_privs` first. Timers
and pending signals survive, so all signals stay blocked. A filter that denies `execve` is refused before the program starts.

## Where its files come from

| Option | Outcome |
|---|---|
| The installation's path | Fails in a container, which has other libraries or lacks the path |
| Mapped into the parent's image, as the encoder was | Deleted. Each worker copied about 40 files into memory, and an image would fix the worker's release |
| One descriptor for each file, from the daemon | Not built. It needs about 50 free descriptors, and root could reopen them for writing |
| One descriptor of a detached tree of read-only bind mounts | Chosen. Nothing is copied, and `..` leads nowhere |

## Messages

A payload is a protobuf message whose serialized parts are concatenated, so the command still copies no reads. A result is a
trailer behind its data, which is streamed. Sorted runs and ISA-L's checkpoint keep their binary layouts.

The guess that the static Abseil would go too was wrong: the shim itself uses `absl::Status`. It cannot link protobuf either,
so its own requests remain fixed structures, with a version.

## Cost

Resident minimap2 with a 40 Mbp genome, on local pools of five hosts that shared 6 cores. Other work kept the load average
near 35 on 32 cores. Seconds of alternating runs; all large outputs had equal records.

| Job | 0.5.0 | `flockfork-worker` |
|---|---|---|
| 800,000 reads to sorted BAM, 4 cold hosts | 20.1, 16.0, 17.8 | 18.9, 14.0, 17.3 |
| The same, warm | 17.7, 15.5, 17.7 | 18.1, 16.3, 17.0 |
| 1,000 reads to SAM, one clone, median of 30 | 0.359 | 0.367 |
| The same to sorted BAM | 0.408 | 0.409 |
