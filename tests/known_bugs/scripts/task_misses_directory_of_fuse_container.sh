#!/bin/bash
# Defect: under `apptainer exec --compat`, a task lists a directory of the image as empty, and map exits 0.
# Expected: the output of a plain run, or a failure. The control omits --compat.
. "$(dirname "$0")/../setup.sh" --hosts 2
export PATH=$PATH:/usr/local/lib/flockfork-apptainer/bin
generate_lanes
mkdir -p image/{usr/{bin,lib,lib64},dev,etc,opt,proc,sys,tmp,var/tmp,root} job && ln -s usr/{bin,lib,lib64} image || exit 2
copy_programs() {
  # shellcheck disable=SC2046  # One word for each library.
  cp -L --parents /usr/bin/sh "$@" $(ldd /usr/bin/sh "$@" | grep -o '/lib[^ ]* (' | tr -d ' (' | sort -u | sed 's|^|/usr|') image || exit 2
}
container=(apptainer --silent exec --userns --bind "$PWD/job" --pwd "$PWD/job")
[ "${CONTROL:-0}" = 1 ] || container+=(--compat)
container+=("$PWD/image.sif")
cat >mask.c <<'C'
#include <glob.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  FILE* reads = fopen(arguments[1], "r");
  glob_t paths;
  const char* label = glob("/opt/*.txt", 0, NULL, &paths) == 0 ? "configured" : "default";
  for (char line[999]; fgets(line, sizeof line, reads);) printf("%s %s", label, line);
}
C
cc mask.c -o image/usr/bin/mask || exit 2
copy_programs /usr/bin/minimap2  # For libm, which the shim needs.
echo configured >image/opt/settings.txt
apptainer --silent build image.sif image && mv a_1.fq job && cd job || exit 2
"${container[@]}" mask a_1.fq >expected.txt || exit 2
timeout 120 flockfork map --clones 1 --input a_1.fq --output actual.txt -- "${container[@]}" mask '{}'
map_status=$?
[ $map_status = 1 ] && exit 0
check_equal "map status" 0 $map_status
check_equal "label" "$(cut -d' ' -f1 expected.txt | uniq)" "$(cut -d' ' -f1 actual.txt | uniq)"
exit "${exit_status:?}"
