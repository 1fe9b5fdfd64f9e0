#!/bin/bash
# Defect: with AddressSanitizer's default leak check, a program without leaks fails for allocations of the shim.
# The control sets detect_leaks=0.
# Symptom: AddressSanitizer: .* leaked
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
cat >program.c <<'C'
#include <stdio.h>
int main(int argument_count, char** arguments) {
  FILE* input = fopen(arguments[1], "r");
  for (int byte; (byte = fgetc(input)) != EOF;) putchar(byte);
  fclose(input);
}
C
gcc -fsanitize=address -static-libasan program.c -o program && ./program a_1.fq >/dev/null || exit 2
ASAN_OPTIONS=${CONTROL:+detect_leaks=0} timeout 60 flockfork map --clones 1 --input a_1.fq --output actual -- ./program {} 2>log
check_equal "map status" 0 $?
grep -m1 SUMMARY log
exit "$exit_status"
