# Exceptions with their own constructor changed

Found by a tester (a model), area `clients`: `python_map_changes_exceptions_with_own_constructor`.

**Symptom.** The message became "read read r1 is invalid is invalid", or the type `CloneFailedError`.

**Cause.** Pickle calls the constructor with `args`, and cannot name a local class.

**Fix.** An exception without its own reduction is rebuilt through its built-in base class. A local class is found by its address, which
parent and clone share.

**Test.** `test_map_raises_an_equal_exception` in `tests/pool/test_python_package.py`. Its cases for this bug failed on 0.4.0.
