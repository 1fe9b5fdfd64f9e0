# Rebuilt exceptions lost their type or text

Found by a tester (a model), area `review_clients`: `python_map_rebuilds_exceptions_wrongly`.

**Symptom.** Exceptions with two built-in bases, a private slot or a skipped `OSError.__init__` arrived changed.

**Cause.** They were always rebuilt without their constructor, through the first built-in class of the MRO.

**Fix.** The ordinary pickle is used if it gives an equal exception. The rebuild uses the class that defines the layout.

**Test.** `test_map_raises_an_equal_exception` in `tests/pool/test_python_package.py`, with `SMTPResponseException`. It failed before the
fix.
