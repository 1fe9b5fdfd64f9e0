# Crypto generators repeat in threaded clones

Found by a tester (a model), area `memory`.

**Symptom.** A clone of a parent with a second thread keeps the process ID and runs no fork handler, so the nonce generator of libgcrypt, which is safe after fork(2), gives all members the same bytes.

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/crypto_generators_repeat_in_threaded_clones.sh`, an expected failure.
