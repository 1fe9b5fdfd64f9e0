# Clones that kept their process ID drew equal keys and nonces

Found by testers (models), areas `clients` and `memory`: `threaded_clones_repeat_library_generators`, `crypto_generators_repeat_in_threaded_clones`,
`openssl_library_context_repeats_in_threaded_clones` and `embedded_openssl_repeats_in_tasks`.

**Symptom.** libgcrypt's nonces, libbsd's `arc4random` and each further context of OpenSSL gave all clones the same bytes. With a static OpenSSL, the
tasks of `map` drew 28 distinct values for 400 reads.

**Cause.** They detect a fork by `getpid`. The clone reseeded only OpenSSL's default context, and `map` lifted the refusal of an embedded copy with an empty hook.

**Fix.** The `getpid` import of OpenSSL and libgcrypt returns the ID plus an offset, which each attempt draws. In a module that embeds OpenSSL, only
the generator's two calls get that alias. They are the calls of `getpid` near a reference to the name of the generator's source file. libbsd
also writes PID files, so the clone calls `arc4random_stir` instead.

Refusing an embedded OpenSSL under `map` was rejected, because it would fail every threaded Python that is linked statically with it.

The first version searched the constants with `memmem`, which aborted a program that has AddressSanitizer (`test_program_can_contain_its_address_sanitizer`).

**Cost.** The first such fork reads every module's constants, now under `map` too, and the code of each embedding module. If the calls are not found, `map` now refuses a program with other threads.

**Test.** `tests/python/test_clone_model.py`, which failed on the old code.
