#!/bin/bash
# Defect: an item's write into the private buffer of native code, which shows no position or counter, is lost without an error.
# Expected: the line arrives, or map raises. The control uses the built-in map.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >writer.cc <<'CC'
#include <fstream>
static std::ofstream output("output.txt");
static std::string buffer;
extern "C" void write_line(int value) { buffer += std::to_string(value) + '\n'; }
extern "C" void close_output() { output << buffer << std::flush; }
CC
c++ -shared -fPIC writer.cc -o writer.so || exit 2
cat >parent.py <<'PYTHON'
import ctypes, flockfork, os
writer = ctypes.CDLL("./writer.so")
try:
    list(map(writer.write_line, [7])) if os.environ.get("CONTROL") else flockfork.map(writer.write_line, [7], 1, timeout=120)
    writer.close_output()
    print(open("output.txt").read() != "7\n")
except OSError:
    print(False)
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "the line is lost without an error" False "$actual"
exit "$exit_status"
