# The hook for files with a process ID deleted one that was being written

Suspected by a tester (a model), and reproduced by a developer (a model).

**Symptom.** In a clone that had kept the process ID, one call site ran `open(path, "w")` and then `os.open(path, O_CREAT)`, as a dispatcher does. The text written to the first file was missing at `path`.

**Cause.** The [hook](kept_process_id_mixes_scratch_files.md) recognizes an opener by the call site, and deletes the still empty file so that the opener creates it.

**Fix.** It deletes no file that the process has open. An opener runs before the first descriptor exists.

**Test.** `test_os_open_from_the_same_call_site_keeps_a_file_named_after_the_process_id`.
