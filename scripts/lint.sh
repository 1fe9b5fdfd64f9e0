#!/usr/bin/env bash
# Runs every linter, and reports all findings before it fails.
#
# Usage: scripts/lint.sh [PATH...]
#
# Each PATH is a file or directory relative to the repository; the default is everything. clang-tidy
# needs a finished build in FLOCKFORK_BUILD_DIRECTORY (default: build).
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/job-count.sh

build_directory=${FLOCKFORK_BUILD_DIRECTORY:-build}
search_paths=("${@:-.}")
failed_linters=()

# Prints the files whose path matches the regular expression $1, largest first, so that no long job
# starts last.
list_files() {
  find "${search_paths[@]}" -regextype posix-extended \
    -regex '\./(\.git|\.cache|build[^/]*|stage[^/]*)' -prune -o \
    -type f -regex "$1" -printf '%s %p\n' |
    sort --reverse --numeric-sort | cut --delimiter=' ' --fields=2-
}

# Passes the file names on standard input to xargs with the remaining arguments.
run_linter() {
  local name=$1
  shift
  echo "--- $name"
  xargs --no-run-if-empty --delimiter='\n' "$@" || failed_linters+=("$name")
}

run_linter clang-format clang-format --dry-run --Werror < <(list_files '.*\.(c|cc|h)')
run_linter shellcheck shellcheck --external-sources < <(list_files '.*(\.sh|\.ci/run|debian/p[a-z]*)')
echo "--- dependencies"
scripts/check_dependencies.py || failed_linters+=(dependencies)
run_linter mutexes scripts/check_mutexes.py \
  < <(list_files '.*\.(cc|h)' | grep -Ev '^(\./)?experiments/')
run_linter links scripts/check_links.py < <(list_files '.*\.md')
run_linter flake8 /usr/bin/python3 -m flake8 < <(list_files '.*\.py')
run_linter mypy /usr/bin/python3 -m mypy < <(list_files '.*\.py' | grep -Ev '(^|/)test_[^/]*$')
# clang-tidy cannot read GCC's precompiled headers. Without them it also reports missing includes.
database_directory=$(mktemp --directory)
trap 'rm -rf "$database_directory"' EXIT
sed 's/ -include [^ ]*cmake_pch\.hxx//' "$build_directory/compile_commands.json" \
  >"$database_directory/compile_commands.json" || failed_linters+=(compile_commands.json)
# Code under experiments/ is not part of the build, so it has no compilation command.
# Version 22 does not match the checks against system headers, which halves its time.
run_linter clang-tidy --max-args=1 --max-procs="$FLOCKFORK_JOB_COUNT" \
  clang-tidy-22 -p "$database_directory" --quiet --extra-arg=-fno-caret-diagnostics \
  < <(list_files '.*\.(c|cc)' | grep -Ev '^(\./)?experiments/')

if ((${#failed_linters[@]} > 0)); then
  echo "$0: failed: ${failed_linters[*]}" >&2
  exit 1
fi
