#!/bin/bash
# Runs the command of run.sh inside the emulated machine, reports its output and exit status, and
# ends the machine.
export PATH=/usr/local/bin:/usr/sbin:/usr/bin HOME=/tmp LANG=C.UTF-8 FLOCKFORK_EMULATED=1
# A heartbeat for run.sh. Unlike sleep, the builtin takes no process IDs.
mkfifo /run/heartbeat
(while ! read -r -t 0.5; do printf .; done <>/run/heartbeat >/dev/ttyS0 &)
/run/modprobe fuse
: >/run/output
setsid env --default-signal bash /run/command </dev/null &>>/run/output &
output_ports=(/dev/vport*p1)
tail --follow --bytes=+1 --sleep-interval=0.2 --pid=$! /run/output >"${output_ports[0]}"
wait $!
printf %d $? >/dev/ttyS1
echo b >/proc/sysrq-trigger
