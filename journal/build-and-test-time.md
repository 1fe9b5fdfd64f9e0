# Build and test time

A clean build spent about half of its time parsing the same headers of libraries. Only the Clang builds
precompiled them, and only without a compiler cache ([test-suite-cost.md](test-suite-cost.md)).

## Measurement

The sum of the durations of Ninja's steps for the target `all`, with GCC. Each is one run on a shared
32-vCPU machine under a different load, so the ratios are approximate.

| Configuration | Seconds |
|---|---|
| Release 0.5.0 | 5,616 |
| Unit tests at `-Og`; the headers for gRPC and tests precompiled, but rejected by GCC | 5,418 |
| All three precompiled headers in use; the files without gRPC or GoogleTest could come from ccache | 2,322 |

The last row is therefore a lower bound for a cold build. CPU seconds with a precompiled header:

| | `coordinator.cc` | `fault_handler_test.cc` | The header |
|---|---|---|---|
| GCC `-O3` | 3.7 | 17.1 | 18.5 |
| GCC `-O1` | 3.5 | 11.9 | 18.5 |
| Clang `-O3` | 2.0 | 12.2 | 8.1 |
| Clang `-O1` | 2.0 | 10.9 | 8.1 |

## Options

- **Chosen: three precompiled headers,** selected by the libraries that a target links. They contain no
  header of the project, so no edit rebuilds them.
- **Chosen: ccache in depend mode, with the checkout as its base directory.** A second checkout got all
  35 compilations of `ff_process` from the cache. Clang builds share nothing between checkouts, because
  their precompiled headers contain absolute paths.
- **Chosen: `-Og` and lld for unit tests.** Their gains were not measured separately. Shipped programs
  keep `-O3` and GNU ld.
- Unity builds were not tried: names in anonymous namespaces would clash between files, and an edit
  would recompile a whole batch.
- `-O0` for development makes `libflockfork.so` link libstdc++, which fails the container tests.

## What failed

Extra macros on a file's command line were assumed to be harmless. GCC ignored the precompiled header for
289 files, because the packages of gRPC and GoogleTest define `NOMINMAX` and `GTEST_HAS_PTHREAD`. It only
warns of this, with `-Winvalid-pch`.

## The test script

### Measurement

Single runs on 12 of 32 vCPUs, with the others saturated. No cold run on 32 idle cores is among them.

| Part | CPU seconds | Elapsed seconds |
|---|---|---|
| Unit tests | | 49 |
| Pool tests, 1,933 on six workers | | 1,067; their durations sum to 5,700 |
| Linters | 3,969 | |
| Build with ASan and UBSan | 2,776 | 244 |
| Its unit tests, without the simulator's | | 130 |
| Build of the fuzzers | 646 | 117 |
| Unit tests under ThreadSanitizer, on four cores | | 104 |
| Long emulated tests, on five emulators | 2,181 | 671 |

From an edit to the result of `scripts/run_affected_tests.py`, on four cores: `unix_server.cc` 3.1 s,
`agent_client.cc` 8.4 s, `fault_tracker.cc` 9.5 s, `fault_handler.cc` 14.4 s and `coordinator.cc` 14.6 s.
The tests of `src/store` and `src/admin` alone take 46 s and 20 s.

### Options

User seconds of clang-tidy:

| | `coordinator.cc` | `receiver.cc` | `fault_handler_test.cc` | `host_commands.cc` |
|---|---|---|---|---|
| Version 14 | 9.4 | 10.9 | 13.8 | 14.9 |
| Version 14 with one check | 4.4 | 5.2 | 6.4 | |
| **Chosen: version 22,** with all checks | 4.6 | 6.5 | 7.8 | 8.0 |

- What remains of clang-tidy is mostly parsing. A precompiled header was not tried, because no other step
  would then find a missing `#include`.
- **Chosen: one pytest worker for two cores** instead of four. At that ratio no test failed by a timeout.
- **Chosen: one queue of jobs at idle priority,** in the order in which the stages need them. The short
  emulated tests start after its builds, because their clock counts instructions. The simulator's tests under sanitizers
  run beside it on a quarter of the cores, longest first: they take from 20 s to more than 320 s.
  The gains of these were not measured separately.
- Longest pool tests first, or work stealing, was expected to matter. But the longest test takes 78 s, and six
  workers ended within 140 s of each other, while the queue uses the idle cores. Debian's xdist 3.1 has no
  work stealing.
- More shared pools: all fixtures together take 243 s of the 5,700. Pools that a test starts itself were
  not measured.
- One build for sanitizers and fuzzers would save at most 646 CPU seconds, or 20 s on 32 cores, and add
  coverage hooks to the simulator's tests. It was not tried.
- The short emulated tests are probably the largest part, and nothing has made them cheaper yet. They are 207
  tests in each of two modes, and the first three of a shard took about five minutes, boot included.

## A cold run on 32 cores

The target of 20 minutes is missed. With an empty compiler cache, the build ended at 167 s, the unit tests at 215 s, the pool tests at 674 s, and the sanitizers and fuzzers at 961 s.
The run was ended at 28 minutes, with four of the 30 short emulated shards left. Those shards start after the instrumented builds, and take 580 to 800 s each.

| Job | CPU seconds |
|---|---|
| Short emulated tests, estimated from their wall times | 20,000 |
| Three instrumented builds | 6,117 |
| Linters | 3,585 |
| Long emulated tests | 2,018 |
| Sanitized simulator | 1,815 |

These alone fill 32 cores for over 17 minutes, before the main build and the pool tests. So no order reaches the target: the emulated tests have to become cheaper.
