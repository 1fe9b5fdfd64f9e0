#!/bin/bash
# Defect: the shim loads the installation's libstdc++.so.6 and libzstd.so.1 into every process, so an extension that brings newer ones fails. With conda-forge's Python, `import scipy.stats` ("CXXABI_1.3.15 not found") and `import zstandard` fail only under map.
# Expected: the output of a plain run (docs/map-programs.md "Other programs"). A small extension with its own libstdc++.so.6 replaces conda's here. In the control, that library has another name.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
library_name=libstdc++.so.6
[ "${CONTROL:-0}" != 1 ] || library_name=libother.so.6
mkdir environment
echo 'CXXABI_1.3.15 { global: get_version; };' >versions.map
echo 'int get_version(void) { return 15; }' |
  cc -x c -shared -fPIC -Wl,--version-script=versions.map,-soname,"$library_name" -o "environment/$library_name" - || exit 2
echo 'int get_version(void); int get_extension_version(void) { return get_version(); }' >extension.c
cc -shared -fPIC -Wl,-rpath,"$PWD/environment" -o environment/extension.so extension.c "environment/$library_name" || exit 2
cat >lengths.py <<'PYTHON'
import ctypes, sys
ctypes.CDLL("environment/extension.so")
for line in open(sys.argv[1]):
    print(len(line))
PYTHON
python3 lengths.py b_1.fq >expected.txt || exit 2
timeout 240 flockfork map --clones 1 --input b_1.fq --output out.txt -- python3 lengths.py '{}'
check_equal "status of map" 0 $?
check_equal "checksum of the output" "$(cksum <expected.txt)" "$(cksum <out.txt)"
exit "${exit_status:?}"
