#!/bin/bash
# Defect: a symbolic link that a task creates stays on its host, and the job exits 0.
# Expected: with --collect-directory, the entry is collected or the job fails. The control creates a regular file.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '@r\nACGT\n+\nIIII\n' >reads.fq
expression='os.symlink("reads.fq", "entry")'
[ -z "$CONTROL" ] || expression='open("entry", "w")'
timeout 240 flockfork map --clones 1 --allow-split-dependence --input reads.fq --output /dev/null --collect-directory parts \
  -- python3 -c "import os, sys; open(sys.argv[1]).read(); $expression" '{}'
case $? in
  0) check_equal "collected entries" 1 "$(find parts -name entry | wc -l)" ;;
  1) [ -z "$CONTROL" ] || exit 2 ;;
  *) exit 2 ;;
esac
exit "$exit_status"
