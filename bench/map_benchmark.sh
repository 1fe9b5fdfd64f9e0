#!/usr/bin/env bash
# Times `flockfork map` with minimap2 on simulated, gzipped read pairs, on a running pool.
#
# Usage: bench/map_benchmark.sh DIRECTORY MEGABASES PAIR_COUNT [MAP_OPTION...]
#
# Generates a seeded genome, its index and the reads in DIRECTORY, unless they exist. 663 megabases
# give a 3 GB index. With MAP_OPTIONs, such as --clones 64, it then prints the checksum and size of
# the SAM and the timings. flockfork, generate_genome, minimap2 and wgsim must be in PATH.
set -euo pipefail

usage="usage: $0 DIRECTORY MEGABASES PAIR_COUNT [MAP_OPTION...]"
directory=${1:?$usage}
megabase_count=${2:?$usage}
pair_count=${3:?$usage}
shift 3
mkdir -p "$directory"
cd "$directory"

genome=genome-$megabase_count
reads=$genome-$pair_count
if [[ ! -e $genome.mmi ]]; then
  generate_genome --megabases "$megabase_count" >"$genome.fa"
  minimap2 -v 1 -x sr -t "$(nproc)" -d partial.mmi "$genome.fa"
  mv partial.mmi "$genome.mmi"
fi
if [[ ! -e $reads-2.fq.gz ]]; then
  rm -f mate1 mate2
  mkfifo mate1 mate2
  gzip -1 <mate1 >"$reads-1.fq.gz" &
  gzip -1 <mate2 >partial.fq.gz &
  wgsim -S 1 -N "$pair_count" -1 150 -2 150 -e 0.01 "$genome.fa" mate1 mate2 >/dev/null
  wait
  mv partial.fq.gz "$reads-2.fq.gz"
fi
(($# > 0)) || exit 0

flockfork map --input "$reads-1.fq.gz" --input "$reads-2.fq.gz" --output - --report report.json \
  "$@" -- minimap2 -v 1 -t 2 -ax sr "$genome.mmi" "{1}" "{2}" | cksum
python3 - <<'PYTHON'
import json

with open("report.json") as file:
    report = json.load(file)
report["streamed_bytes"] = sum(row["streamed_bytes"] for row in report.pop("slices"))
print(json.dumps(report))
PYTHON
