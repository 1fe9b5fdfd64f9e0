# `certificates` accepted duplicates

**Found by.** A tester (a model), area `administration`, without a script.

**Symptom.** A repeated `--store` address gave settings with a wrong number of members. Of two addresses for one name, the
second silently replaced the first.

**Cause.** Neither was checked.

**Fix.** Both are refused, the first in every configuration file.

**Test.** `test_duplicate_host_or_member_is_refused`. It failed on the old code.
