# The shim's libraries replaced a program's newer ones

Found by a tester (a model), area `pipelines`.

**Symptom.** Under `map`, conda's Python could not import SciPy (`CXXABI_1.3.15` was not found) or `zstandard`.

**Cause.** The preloaded shim brought `libstdc++`, `libgcc_s`, `libzstd`, ISA-L and Abseil, and a process has one library
for each soname.

| Attempt | Verdict |
|---|---|
| Link all of them statically | The link fails: Debian compiles Abseil's archives for executables |
| Only rename the copies with `patchelf` | Not built. Both versions would export the same symbols, and the program would mix them |
| Link statically, and replace what Abseil's archives cannot supply | Kept |

**Fix.** The guess that this needs another build of Abseil was wrong. `readelf -r` shows that only two of the objects that
the shim needs have local-exec TLS, and it uses five trivial definitions of theirs. `static_abseil.cc` has those, and a copy of
`stderr`. ISA-L has no archive, so the fork point loads a copy with its own soname, `RTLD_LOCAL` and `RTLD_DEEPBIND`.

Cost: the shim has 3.3 MB instead of 1.1 MB, but no longer loads 26 further libraries. The build needs `patchelf`, and names
internals of Debian 12's Abseil.

**Test.** `tests/pool/test_map_libraries.py`. Its tests of the libraries were seen to fail on the old code. conda-forge's
Python 3.12 was also run, and imports SciPy and `zstandard` before and after the fork point.
