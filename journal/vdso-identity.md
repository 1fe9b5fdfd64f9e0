# When two hosts have the same vDSO

A guest holds pointers into the vDSO, and a thread can be stopped inside it. Hosts compared a hash of
all its bytes. But the kernel patches that code at boot for the CPU model, so two hosts with one kernel
build could refuse each other's forks, even with `--common-cpu-features`. This was found by reading.

The section `.altinstructions` of Linux 7.3 lists six sites: five reads of the time stamp counter, of
five bytes each, and one `lsl` or `rdpid`.

| Option | Verdict |
|---|---|
| Compare the kernel release | Two builds can have one release string |
| Mask the sites of `.altinstructions` | The format of its entries is private to the kernel |
| **Hash all but the executable sections** | Chosen. The rest has the symbols and the build ID, which the linker computes from the unpatched code. An image without a build ID is hashed whole |

Equal builds are not sufficient. A thread stopped between `lfence` and `rdtsc` would, on a host with
`rdtscp; nop`, skip the read and compute a wrong time. One stopped after a plain `rdtsc` would resume
inside an instruction. The capture therefore moves such a thread back to the `lfence` or past the padding,
which changes nothing on the parent's model. Single-stepping it out of the vDSO was rejected, because
a `SIGTRAP` would reach the guest if the daemon died meanwhile.

Not covered: a signal handler that is running at the fork instant and has interrupted exactly that
instruction. No two CPU models were available, so the tests patch a copy of the image.
