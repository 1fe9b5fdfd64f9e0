#!/bin/bash
# Each clone aborts with a deadlock once the parent has run a Polars query. A multiprocessing fork pool hangs too.
# CONTROL=1 runs no query in the parent before the call.
# Symptom: item . failed: .* signal 6
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >program.py <<'PYTHON'
import os, flockfork, polars

def compute_item(index):
    return polars.LazyFrame({"value": range(400_000)}).filter(polars.col("value") % 4 == index).sum().collect().item()

if os.environ.get("CONTROL") != "1":
    compute_item(1)
actual = flockfork.map(compute_item, range(4), clone_count=2, max_attempts=1)
print(actual == [compute_item(index) for index in range(4)])
PYTHON
check_equal "results equal those of a plain loop" True "$(timeout 90 flockfork run -- /usr/local/lib/flockfork-python/bin/python program.py 2>&1 | tail -1)"
exit "$exit_status"
