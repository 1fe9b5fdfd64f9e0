#!/bin/bash
# Defect: a dynamically linked step of a wrapper that opens a compressed {} with its own syscall instruction reads an empty file, with status 0.
# Expected: the job fails, or the step sees the reads. The control's input is not compressed.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' | tee reads.fa | gzip >reads.fa.gz
echo 'long open_inline(const char* path, long flags) {
  long result = 2; /* SYS_open */
  asm volatile("syscall" : "+a"(result) : "D"(path), "S"(flags) : "rcx", "r11", "memory");
  return result;
}' | cc -x c -shared -fPIC -o inline.so - || exit 2
cat >print_size.py <<'PYTHON'
import ctypes, os, sys
print(len(os.read(ctypes.CDLL("./inline.so").open_inline(os.fsencode(sys.argv[1]), os.O_RDONLY), 1)))
PYTHON
input_path=reads.fa.gz
[ -z "$CONTROL" ] || input_path=reads.fa
timeout 240 flockfork map --clones 1 --input $input_path --output out.fa -- sh -c 'python3 print_size.py {} >size.txt; cat {}'
case $? in
  0) check_equal "bytes that the step has read" 1 "$(<size.txt)" ;;
  1) [ -z "$CONTROL" ] || exit 2 ;;
  *) exit 2 ;;
esac
exit "$exit_status"
