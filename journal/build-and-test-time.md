# Build time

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
