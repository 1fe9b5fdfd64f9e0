# shellcheck shell=bash
# Sourced by the other scripts. Exports FLOCKFORK_JOB_COUNT, the number of parallel jobs, unless the
# caller has set it. A compiler can take 1.5 GB on a file that includes gRPC.

FLOCKFORK_JOB_COUNT=${FLOCKFORK_JOB_COUNT:-$(awk -v core_count="$(nproc)" '/^MemTotal:/ {
  job_count = int($2 / 1500000) + 1
  print job_count < core_count ? job_count : core_count
}' /proc/meminfo)}
export FLOCKFORK_JOB_COUNT
