#!/bin/bash
# Defect: a file that a task leaves at a mkstemp path, or in a new fixed directory with mode 0700 in TMPDIR that no other task of its host creates, counts as temporary: it stays on the clone's host, and the job exits 0.
# Expected: with --collect-directory, the file is collected or the job fails. The control writes it to the working directory.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '@r\nACGT\n+\nIIII\n' >reads.fq
mkdir scratch
expressions=('tempfile.mkstemp()[1]' 'os.mkdir("scratch/results", 0o700) or "scratch/results/names.txt"')
[ "${CONTROL:-0}" = 1 ] && expressions=('"names.txt"')
for expression in "${expressions[@]}"; do
  rm -rf parts
  TMPDIR=$PWD/scratch timeout 240 flockfork map --clones 1 --input reads.fq --output /dev/null --collect-directory parts \
    -- python3 -c "import os, sys, tempfile; text = open(sys.argv[1]).read(); open($expression, 'w').write(text)" {}
  case $? in
    0) check_equal "collected lines for $expression" 4 "$(find parts -type f -exec cat {} + | wc -l)" ;;
    1) [ "${CONTROL:-0}" != 1 ] || exit 2 ;;
    *) exit 2 ;;
  esac
done
exit "$exit_status"
