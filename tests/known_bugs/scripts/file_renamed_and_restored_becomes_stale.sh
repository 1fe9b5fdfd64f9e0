#!/bin/bash
# Defect: a task renames a directory and renames it back; map then renames each unchanged file in it to NAME.stale.
# Expected: the files stay at their paths, as after a plain run.
. "$(dirname "$0")/../setup.sh" --hosts 3
generate_lanes
mkdir database && echo reference >database/index
cat >program.py <<'PYTHON'
import os, sys

sys.stdout.write(open(sys.argv[1]).read())
if os.environ.get("CONTROL") != "1":
    os.rename("database", "database.locked")
    os.rename("database.locked", "database")
PYTHON
timeout 200 flockfork map --clones 2 --input a_1.fq --output output --collect-directory parts \
  -- /usr/bin/python3 program.py {} || exit 2
check_equal "files" index "$(ls database)"
exit "$exit_status"
