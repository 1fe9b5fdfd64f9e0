# Standby lacks files of basic commands

Found by a tester (a model), area `files`.

**Symptom.** After the loss of the parent's host, a clone with a complete standby cannot run the host's basic commands. `ls`, `mv` and `sed` look into /etc/selinux, and with LANG=C.UTF-8 `sort` and `bash` read /etc/locale.alias. The standby has neither, so the attempt blocks and fails.

**Cause.** The list of files that each standby copies was made with fewer commands.

**Fix.** It also has SELinux's settings, the locale aliases and the time zone, after an `strace` of 20 common commands.

**Test.** `test_standby_has_the_settings_of_basic_commands`.

Copying all of `/etc` was rejected: it would put the parent's secrets on each standby, and delay each fork's standby.
