#!/bin/bash
# Defect: if each Slurm query takes 3 s, a job with a queue timeout of 1 s fails on an idle pool inside its allocation, because the allocation check now counts as waiting in the queue.
# Expected: the job starts. CONTROL=1 adds no delay to squeue. Needs slurmctld, slurmd and munged.
slurm_directory=$(mktemp -d) && chmod 755 "$slurm_directory" && mkdir "$slurm_directory/bin" || exit 2
export SLURM_CONF=$slurm_directory/slurm.conf
delay_seconds=3
[ "${CONTROL:-0}" = 1 ] && delay_seconds=0
printf '#!/bin/sh\nsleep %d\nexec %s "$@"\n' $delay_seconds "$(command -v squeue)" >"$slurm_directory/bin/squeue"  # A busy slurmctld.
chmod +x "$slurm_directory/bin/squeue" && PATH=$slurm_directory/bin:$PATH
. "$(dirname "$0")/../setup.sh" --hosts 3 --set slurm.require_allocation=true --set restart_timeout_seconds=30
trap 'flockfork local down >/dev/null; rm -rf "$work_directory" "$slurm_directory"' EXIT

start_slurm() {
  local directory=${SLURM_CONF%/*}
  flockfork local status | awk -v machine="$(hostname -s)" '
    $1 == "store0" { print "SlurmctldHost=" machine "(" $2 ")" }
    $1 ~ /^host/ { print "NodeName=" $1 " NodeAddr=" $2 " CPUs=8" }' >"$SLURM_CONF"
  printf '%s\n' ClusterName=test "AuthInfo=socket=$directory/munge.sock" "StateSaveLocation=$directory/state" \
    "SlurmctldPidFile=$directory/slurmctld.pid" "SlurmdPidFile=$directory/%n.pid" "SlurmdSpoolDir=$directory/%n" \
    "SlurmdLogFile=$directory/%n.log" MailProg=/bin/true ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none \
    SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides ReturnToService=2 \
    SchedulerParameters=batch_sched_delay=0,sched_min_interval=0 "PartitionName=main Nodes=ALL Default=YES" >>"$SLURM_CONF"
  (umask 077 && head -c 128 /dev/urandom >"$directory/munge.key")
  flockfork local exec store0 -- /usr/sbin/munged -F --force --socket="$directory/munge.sock" --key-file="$directory/munge.key" \
    --pid-file="$directory/munge.pid" --seed-file="$directory/munge.seed" &>>"$directory/log" &
  timeout 240 sh -c "until [ -S '$directory/munge.sock' ]; do sleep 0.1; done" || return
  flockfork local exec store0 -- /usr/sbin/slurmctld -D &>>"$directory/log" &
  for host in $(flockfork local status | awk '$1 ~ /^host/ { print $1 }'); do
    flockfork local exec "$host" -- /usr/sbin/slurmd -D -N "$host" &>>"$directory/log" &
  done
  disown -a
  timeout 240 flockfork local exec store0 -- sh -c 'until [ "$(sinfo -h -o %t)" = idle ]; do sleep 0.2; done'
}
start_slurm || exit 2

timeout 240 flockfork local exec store0 -- sh -ec "
  sbatch --nodes=3 --chdir=/ --output=/dev/null --wrap 'sleep 200' >/dev/null
  until squeue -h -t R | grep -q .; do sleep 0.2; done" || exit 2
timeout 240 flockfork run -- /usr/bin/python3 -c 'import flockfork; flockfork.map(abs, [1], 1, queue_timeout=1)'
check_equal "exit status of the job" 0 $?
exit "$exit_status"
