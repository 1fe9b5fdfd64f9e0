#!/bin/bash
# Defect: a program under `flockfork map` embeds OpenSSL without exporting it. All tasks draw the same bytes.
# Expected: different bytes in each task, or a refusal that names OpenSSL. docs/process-state.md states this limit.
# CONTROL=1 links the shared library.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/guests.sh"
cat >program.c <<'EOF'
#include <openssl/rand.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  static char line[20000];
  unsigned long value;
  RAND_bytes((void*)&value, sizeof value);
  for (FILE* input = fopen(arguments[1], "r"); fgets(line, sizeof line, input);)
    if (line[0] == '>' && RAND_bytes((void*)&value, sizeof value) == 1) printf("%016lx\n", value);
  return 0;
}
EOF
cc program.c -o program "$([ "${CONTROL:-0}" = 1 ] && echo -lcrypto || echo -l:libcrypto.a)" -pthread || exit 2
python3 -c 'for index in range(400): print(f">{index}\n" + "A" * 10000)' >reads.fa
if ! timeout 90 flockfork map --clones 2 --allow-split-dependence --input reads.fa --output values.txt -- ./program {} 2>errors.txt; then
  grep OpenSSL errors.txt && exit 0
  exit 2
fi
check_equal "distinct values" 400 "$(sort -u values.txt | wc -l)"
exit "$exit_status"
