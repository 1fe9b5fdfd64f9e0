#!/bin/bash
# Defect: map refuses concatenated mates with equal names, although the program deduplicates by the whole header.
# Expected: the output of a plain run. The control's mates have different names.
# Symptom: exit status of map: expected 0, actual 1
. "$(dirname "$0")/../setup.sh" --hosts 2
second_name='read'
[ "${CONTROL:-0}" = 1 ] && second_name=mate
{ printf '>read%d 1:N:0\nACGT\n' {1..4000} && printf ">$second_name%d 2:N:0\nACGT\n" {1..4000}; } >reads.fa
timeout 240 flockfork map --clones 1 --input reads.fa --output headers.txt -- awk '/^>/ && !seen[$0]++' '{}'
check_equal "exit status of map" 0 $?
check_equal "header count" 8000 "$(wc -l <headers.txt)"
exit "$exit_status"
