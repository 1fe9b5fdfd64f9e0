#!/usr/bin/env bash
# Runs the main job on a local pool, at a size that fits this machine: a parent loads a minimap2
# index, forks, and each clone aligns a slice of the reads.
#
# Usage: scripts/demo.sh [--no-build]
set -euo pipefail
cd "$(dirname "$0")/.."

print_step() { printf '\n== %s\n' "$*"; }

# The caller builds, so that the files in the checkout do not belong to root.
if [[ ${1-} != --no-build ]]; then
  print_step "Installing dependencies and building"
  scripts/build.sh demo_programs
fi
if ((EUID != 0)); then
  echo "The local pool needs root for its network namespaces; continuing with sudo." >&2
  exec sudo "$PWD/scripts/demo.sh" --no-build
fi
export PATH=$PWD/build/bin:$PATH PYTHONDONTWRITEBYTECODE=1

clamp_value() {
  local value=$1 minimum=$2 maximum=$3
  echo $((value < minimum ? minimum : value > maximum ? maximum : value))
}

# Every host keeps its own copy of the index, which takes up to 8 MB per megabase. The clones, the
# standby and the reuse cache together get half of the available memory.
core_count=$(nproc)
available_mb=$(awk '/^MemAvailable:/ { print int($2 / 1000) }' /proc/meminfo)
clone_count=$(clamp_value $((core_count / 2)) 4 64)
megabase_count=$(clamp_value $((available_mb / 2 / (2 * clone_count + 2) / 8)) 1 $((core_count * 20)))
megabase_count=$(clamp_value "$megabase_count" 1 80)
link_mbit=$(clamp_value $((core_count * 125)) 250 1000)
slice_read_count=50000

work_directory=$(mktemp -d /tmp/flockfork-demo.XXXXXX)
export FLOCKFORK_POOL=$work_directory/pool
trap 'flockfork local down; rm -rf "$work_directory"' EXIT

print_step "Generating and indexing a genome of $megabase_count Mbp"
index_path=$work_directory/genome.mmi
generate_genome --megabases "$megabase_count" | minimap2 -v 1 -x sr -t "$core_count" -d "$index_path" -

print_step "Starting $((clone_count + 1)) hosts with $link_mbit Mbit/s links"
flockfork local up --hosts $((clone_count + 1)) --link-mbit "$link_mbit"

print_step "Timing a fork of the aligner onto $clone_count hosts that have never seen the index"
figures=$(bench/fork_benchmark.py --existing-pool --link-mbit "$link_mbit" --clones "$clone_count" \
  --workload align --reference "$index_path" --slice-reads "$slice_read_count" --summary)

read_count=$((clone_count * slice_read_count))
print_step "Aligning $read_count reads with examples/align; the parent then checks every slice"
flockfork run -- align --reference "$index_path" --clones "$clone_count" \
  --simulate "$read_count" --verify "$clone_count"

print_step "Result"
echo "$figures"
printf '%-15s%s\n' Alignments "all $read_count reads, counted once and equal to a single process's"
