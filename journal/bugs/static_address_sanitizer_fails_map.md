# A program with a static AddressSanitizer failed under `map`

Found by a tester (a model), area `rmemory`. It is a regression from [shim_libraries_replace_those_of_conda](shim_libraries_replace_those_of_conda.md).

**Symptom.** A program built with `-fsanitize=address -static-libasan` exited 1 before its fork point.

**Cause.** The sanitizer's `dlopen` rejects `RTLD_DEEPBIND`, and such an executable does not export the symbol by which the shim detects it.

**Fix.** The shim calls the next definition of `dlopen`, and so skips the executable's.

**Test.** `test_program_can_contain_its_address_sanitizer`, seen to fail on the old code.

**Open** (`static_leak_check_fails_map`, found by a tester (a model), area `rmap`; in 0.4.0 too). With the default leak check, such a program fails for
allocations that the shim keeps in each task. Nothing was built. The test above sets `detect_leaks=0`.
