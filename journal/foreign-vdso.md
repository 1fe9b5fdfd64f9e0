# An image on another kernel build

## Problem

A clone needed its parent's vDSO, so one of 68 hosts was useless in a run on separate machines, and a kernel update would void every stored image.
The C library holds pointers into that code. Threads and signal frames can be in the middle of it, with its return addresses on their stacks.

## Options

`tests/kernels/vdso_guest.cc` forks with a signal frame at each instruction of `clock_gettime`, `gettimeofday`, `time` and `getrandom`, up to 160 for a call. Each variant ran three times.

| Option | Result |
|---|---|
| Keep the parent's code, and put a jump to the host's at each entry point | `SIGSEGV`. A frame returns into the five bytes of a jump |
| Also an unpatched copy for such frames, with data pages of zeros | A time that is too early |
| The same with the parent's data pages, frozen | A time that is too late |
| **The same, with each clock's sequence count and mode set to zero** | Passes. A precise read in progress repeats and uses the system call, and a coarse one gets the time of the fork, which lies within the call |
| Let each thread leave the vDSO before the capture | Not built. It prolongs every pause, and does nothing for signal frames |
| Single-step each call to its end in the snapshot process | Not built. A `getrandom` can take millions of steps, and every fork would depend on it |

The two jumps cost nothing measurable: `clock_gettime` took 49.7, 51.2 and 52.4 ns without them, and 48.3, 52.7 and 51.2 ns with them.
The descriptor grows by the vDSO's 7 KB.

The layout of the data is private to the kernel. The capture assumes only that the first nonzero word is a count and a mode, and checks their ranges. That holds on Linux 6.1, 6.12 and 7.3.
Otherwise the image stays bound to its build.

## getrandom

Its states are wiped at a fork, but a call in progress fills one again in the parent kernel's layout. Another kernel would check only its size. So that entry point
makes the system call. A call in progress finds that its wiped state differs from the frozen generation, and takes a new key.

**Wrong guess:** that zeros are the safe content for the data pages. A wiped state would then have the current generation, and its zeros would pass for random bytes.
