# A program with a static AddressSanitizer failed under `map`

Found by a tester (a model), area `rmemory`. It is a regression from [shim_libraries_replace_those_of_conda](shim_libraries_replace_those_of_conda.md).

**Symptom.** A program built with `-fsanitize=address -static-libasan` exited 1 before its fork point.

**Cause.** The sanitizer's `dlopen` rejects `RTLD_DEEPBIND`, and such an executable does not export the symbol by which the shim detects it.

**Fix.** The shim calls the next definition of `dlopen`, and so skips the executable's.

**Test.** `test_program_can_contain_its_address_sanitizer`, seen to fail on the old code.

A tester (a model), area `rmap`, found that such a program also failed its default leak check, as in 0.4.0 (`static_leak_check_fails_map`). The shim dropped its only pointer to the task's
fork handle, and now keeps it. The test above no longer sets `detect_leaks=0`.
