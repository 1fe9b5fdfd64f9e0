# Openssl library context repeats in threaded clones

Found by a tester (a model), area `memory`.

**Symptom.** Clones that keep their process ID reseed only the default library context of OpenSSL 3. RAND_bytes_ex with an OSSL_LIB_CTX of the program gives the parent and all clones the same bytes.

**Cause.** By reading, in `guest/random_generators.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/openssl_library_context_repeats_in_threaded_clones.sh`, an expected failure.
