#!/usr/bin/env bash
# Runs COMMAND, and fails if it fails or if any process that it starts reports a race. Pool tests
# get flockforkd and flockfork from build-threads, and everything that runs in a guest from build.
#
# Usage: scripts/thread-sanitizer/run.sh COMMAND...
set -euo pipefail
cd "$(dirname "$0")/../.."

export FLOCKFORK_BUILD_DIRECTORY=$PWD/build-threads/combined
rm -rf "$FLOCKFORK_BUILD_DIRECTORY"
mkdir "$FLOCKFORK_BUILD_DIRECTORY"
cp --archive --link build/{bin,lib,tests} "$FLOCKFORK_BUILD_DIRECTORY"
ln --force build-threads/bin/{flockfork,flockforkd} "$FLOCKFORK_BUILD_DIRECTORY/bin"

# Reports go to files, because tests kill daemons and delete their logs. Some run as other users.
report_directory=$(mktemp --directory)
trap 'rm -rf "$report_directory"' EXIT
chmod 1777 "$report_directory"
install --mode=644 scripts/thread-sanitizer/suppressions.txt "$report_directory"
# The clones of paging's tests start threads after fork(2). A daemon exits without joining its own.
export TSAN_OPTIONS="log_path=$report_directory/report second_deadlock_stack=1
  suppressions=$report_directory/suppressions.txt atexit_sleep_ms=0
  die_after_fork=0 report_thread_leaks=0"

exit_status=0
"$@" || exit_status=$?
shopt -s nullglob
for report_path in "$report_directory"/report.*; do
  cat "$report_path" >&2
  exit_status=1
done
exit "$exit_status"
