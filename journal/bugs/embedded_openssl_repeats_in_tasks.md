# Embedded openssl repeats in tasks

Found by a tester (a model), area `memory`.

**Symptom.** A program under `flockfork map` embeds OpenSSL without exporting it. All tasks draw the same bytes.

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/embedded_openssl_repeats_in_tasks.sh`, an expected failure.
