# Open: the shim's libraries replace a program's newer ones

Found by a tester (a model), area `pipelines`.

**Symptom.** Under `map`, conda's Python cannot import SciPy: `CXXABI_1.3.15` is not found.

**Cause.** The preloaded shim brings `libstdc++.so.6` and `libzstd.so.1`, and a process has one library for each name.

| Attempt | Verdict |
|---|---|
| Link them and Abseil statically | The link fails: Debian's `libabsl_base.a` and two other archives use the TLS model of executables. The shared `libabsl_base` needs `libstdc++.so.6` |
| Rename the copies with `patchelf` | Not built. Both versions would export the same symbols, and the program would mix them |

A fix needs a build of Abseil with `-fPIC`.

**Test.** The script of this name, an expected failure.
