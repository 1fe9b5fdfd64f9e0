# Standby lacks files of basic commands

Found by a tester (a model), area `files`.

**Symptom.** After the loss of the parent's host, a clone with a complete standby cannot run the host's basic commands. `ls`, `mv` and `sed` look into /etc/selinux, and with LANG=C.UTF-8 `sort` and `bash` read /etc/locale.alias. The standby has neither, so the attempt blocks and fails.

**Cause.** By reading, in `files/source/file_source.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/standby_lacks_files_of_basic_commands.sh`, an expected failure.
