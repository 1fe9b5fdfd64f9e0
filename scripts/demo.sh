#!/usr/bin/env bash
# Runs on a local pool, at a size that fits this machine. Times a fork of a process that holds a
# minimap2 index. Then aligns gzip reads to sorted, indexed BAM through a resident minimap2, and
# compares the result with that of minimap2 and samtools alone.
#
# Usage: scripts/demo.sh [--no-build]
set -euo pipefail
cd "$(dirname "$0")/.."

print_step() { printf '\n== %s\n' "$*"; }

exec_verbosely() {
  echo "\$ $*" >&2
  exec "$@"
}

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
pair_count=$((clone_count * slice_read_count / 2))

work_directory=$(mktemp -d /tmp/flockfork-demo.XXXXXX)
export FLOCKFORK_POOL=$work_directory/pool
stop_demo() {
  if [[ -v serve_pid ]] && kill "$serve_pid" 2>/dev/null; then wait "$serve_pid" || true; fi
  flockfork local down
  rm -rf "$work_directory"
}
trap stop_demo EXIT
source_directory=$PWD
cd "$work_directory"

print_step "Generating a genome of $megabase_count Mbp, its index, and $pair_count read pairs"
generate_genome --megabases "$megabase_count" >genome.fa
minimap2 -v 1 -x sr -t "$core_count" -d genome.mmi genome.fa
wgsim -S 1 -N "$pair_count" -1 150 -2 150 -e 0.01 genome.fa r1.fq r2.fq &>/dev/null
gzip --fast r1.fq r2.fq

print_step "Starting $((clone_count + 1)) hosts with $link_mbit Mbit/s links"
flockfork local up --hosts $((clone_count + 1)) --link-mbit "$link_mbit"

print_step "Timing a fork of the aligner onto $clone_count hosts that have never seen the index"
figures=$("$source_directory/bench/fork_benchmark.py" --existing-pool --link-mbit "$link_mbit" \
  --clones "$clone_count" --workload align --reference "$PWD/genome.mmi" \
  --slice-reads "$slice_read_count" --summary)

print_step "Loading the index once, into unmodified minimap2"
aligner=(minimap2 -v 1 -ax sr genome.mmi)
exec {ready_fd}< <(exec_verbosely flockfork serve genome -- "${aligner[@]}" '{1}' '{2}')
serve_pid=$!
read -r -u "$ready_fd"

print_step "Aligning gzip reads to sorted, indexed BAM on $clone_count hosts"
(exec_verbosely flockfork map --parent genome --clones "$clone_count" \
  --input r1.fq.gz --input r2.fq.gz --sort --output sample.bam)

print_step "Checking the result against minimap2 and samtools sort alone"
"${aligner[@]}" -t "$core_count" r1.fq.gz r2.fq.gz | samtools sort --write-index -o plain.bam
cmp <(samtools view plain.bam) <(samtools view sample.bam)
# A region query reads the index.
region=contig1:250000-750000
cmp <(samtools view plain.bam "$region") <(samtools view sample.bam "$region")
record_count=$(samtools view --count sample.bam)

print_step "Result"
echo "$figures"
printf '%-15s%s\n' "Sorted BAM" "$record_count records, equal to a plain run's in content and order"
