#!/usr/bin/env bash
# Installs missing dependencies, and builds with as many jobs as the cores and the memory allow.
#
# Usage: scripts/build.sh [TARGET [CMAKE_OPTION...]]
#
# The default TARGET, installed_programs, is what `cmake --install` and cpack need; `all` adds the
# tests, examples and benchmarks. The output goes to FLOCKFORK_BUILD_DIRECTORY (default: build).
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/job-count.sh

build_directory=${FLOCKFORK_BUILD_DIRECTORY:-build}
target=${1:-installed_programs}
cmake_options=("${@:2}")
[[ -f $build_directory/CMakeCache.txt ]] || cmake_options+=(-G Ninja)

scripts/install-dependencies.sh --no-test-tools
cmake -S . -B "$build_directory" --log-level=WARNING "${cmake_options[@]}"
cmake --build "$build_directory" --parallel "$FLOCKFORK_JOB_COUNT" --target "$target"
