# The test suite on two cores

`scripts/test.sh` must finish within 90 minutes on two cores, and had run only on 32.

## Measurement

One cold run without a compiler cache, at commit 227a880, on an otherwise idle 32-vCPU AMD EPYC
machine. The stages ran side by side. The unit tests and six parts of the pool tests each had two
vCPUs through `taskset`, and all passed.

| Stage | CPU seconds | Minutes on two cores |
|---|---|---|
| Configure and build | 2,134 | 18, computed |
| Lint, nearly all clang-tidy | 1,859 | 15, computed |
| Sanitizers, with GCC | 2,016 | 17, computed |
| Fuzzers | 509 | 4, computed |
| Unit tests | 64 | 1.1, measured |
| Pool tests | | 8.4, measured as the sum of the parts |
| Total | | 64 |

The whole script of release 0.2.0 then ran once in a fresh clone, confined to two vCPUs by `taskset`, without a
compiler cache and while the other 30 were saturated. It passed in 74 minutes: build 18.5, lint 18.7, unit tests
0.9, sanitizers 18.5, fuzzers 5.3 and pool tests 12.1.

## Options

CPU seconds for one file, on a loaded machine:

| | `receiver.cc` | `fault_handler_test.cc` | `coordinator.cc` | `host_commands.cc` |
|---|---|---|---|---|
| Parsing alone | 3.6 | 3.6 | 5.4 | 4.5 |
| `-O1` | 3.8 | 5.8 | 9.3 | 7.1 |
| `-O3` | 4.7 | 7.5 | 9.3 | 11.5 |
| Sanitizers, GCC `-O1` | 8.5 | 17.3 | 18.0 | 28.5 |
| Sanitizers, GCC `-Og` | 6.3 | 11.7 | 14.1 | 16.9 |
| Sanitizers, Clang `-O1` | 6.3 | 11.1 | 11.0 | 15.4 |
| clang-tidy | 4.4 | 3.2 | 8.0 | 3.1 |
| clang-tidy, `-fdelayed-template-parsing` | 5.8 | 5.2 | 8.0 | 7.9 |

- **Chosen: Clang for the sanitizers.** It saves 26 to 46% of a file's time, and keeps `-O1`.
- **Chosen: the report in a directory of its own.** Its test was the only reason to compile the
  commands, `src/local` and `src/doctor` with sanitizers, about 320 s. With both changes the stage took
  1,454 CPU seconds, on a loaded machine and with a few more files.
- **Chosen: six shards of the simulator's tests.** Under sanitizers they took 212 to 316 s in one
  process, during most of which the other core was idle.
- Delayed template parsing was expected to speed up clang-tidy, and did not.
- Lower optimization for tests would save about a fifth of their 341 s.
- **Chosen: one precompiled header for the three Clang builds.** Every 24th file of the ThreadSanitizer
  build, 16 in all, took 65.4 CPU seconds without it and 37.8 with it, in one run. That whole build takes
  about 1,020 CPU seconds on a loaded machine, and its tests 90 s on 32 cores. The header is off under a
  compiler launcher, because ccache needs extra settings for it.
- **Chosen for 0.5.0, whose suite had grown to 3,387 s:** 23 shards of the simulator's tests, whose longest of six took 356 s under
  sanitizers; parallel fuzzers; and the three longest emulated jobs, of about ten minutes each, start in the background with the first
  stage. No test was removed. A queue from which the emulators claim their tests was considered; it needs a writable share and private
  interfaces of pytest, and does not shorten the longest test.
- Not tried: a precompiled header for the GCC build, which clang-tidy cannot read, and one build for
  sanitizers and fuzzers, which would add coverage hooks to the simulator's tests.
