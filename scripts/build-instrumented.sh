#!/usr/bin/env bash
# Builds the programs of a stage of scripts/test.sh in build-STAGE.
#
# Usage: scripts/build-instrumented.sh sanitize|fuzz|threads
set -euo pipefail

case ${1-} in
  sanitize) arguments=(unit_tests -DFLOCKFORK_SANITIZE=ON) ;;
  fuzz) arguments=(fuzzers -DFLOCKFORK_SANITIZE=ON -DFLOCKFORK_FUZZ=ON) ;;
  threads) arguments=(thread_sanitizer_programs -DFLOCKFORK_SANITIZE_THREADS=ON) ;;
  *)
    echo "usage: $0 sanitize|fuzz|threads" >&2
    exit 2
    ;;
esac

# Clang compiles instrumented code in two thirds of GCC's time.
FLOCKFORK_BUILD_DIRECTORY=build-$1 exec "$(dirname "$0")/build.sh" "${arguments[@]}" \
  -DFLOCKFORK_PRECOMPILE_HEADERS=ON -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_BUILD_TYPE=Debug '-DCMAKE_C_FLAGS_DEBUG=-O1 -g1' '-DCMAKE_CXX_FLAGS_DEBUG=-O1 -g1'
