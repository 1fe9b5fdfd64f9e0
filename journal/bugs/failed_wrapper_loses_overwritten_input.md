# A failed job left neither its input nor its output

The remainder of [the restoration of deleted inputs](failed_job_deletes_input.md).

**Symptom.** A wrapper script truncated the input after the program, or deleted it from S3, and then failed. The job discarded its output.

**Cause.** The commit follows the script, and no descriptor keeps overwritten bytes or an object.

**Fix.** Before the script continues, the results are complete. `ResultRecovery` records each input's version then. A job that fails discards its results only if it has verified
all versions, after it has killed the script. Otherwise they become `NAME.failed`. A BAM or CRAM file gets its end marker early, and later bytes overwrite that.
A hard link outside the staging directory keeps an output file from the pool's cleanup after the loss of the host. At first that link always stayed, and two older fault tests found it as a leftover. Now the inputs' versions lie beside it, and the pool deletes it if they still hold. A reviewer (a model) found that a file of zeros, as after a power cut, passed for a list without inputs; `result_recovery_test.cc` covers that. An object is uploaded again from the sources that repair lost parts.

| Rejected | Why |
|---|---|
| Publishing under the output's own name, as a redirection does | A failed job would have an output, and `make` would take it for complete. The former script of this bug expected that name |
| Keeping the results after every failed script | Each failure or Ctrl-C would leave a large file, and an object would be uploaded twice |
| A copy of the input before each script | Costs the input's size in every such job |
| A lease on the input, and a copy when it breaks | The kernel waits 45 s at most, and neither a file server nor S3 has one |
| Hard links of the merged files too | `gzip` refuses a file with two links |

**Cost.** A directory, a link and two `fsync` calls for each job with a script. After a deletion, the output is kept and the input restored, so that copy finds less free space than before.

**Test.** `tests/map/test_map_failed_wrappers.py` and `tests/storage/test_failed_wrappers.py`. Each case that expects a kept result failed on the old code.

**Open** (`wrapper_without_fork_point_loses_overwritten_input.sh` shows the first):

| Case | Fix that is left, and not tried |
|---|---|
| The script never reaches a fork point | Keep its captured standard output. That is limited in size, so a large output would still be lost |
| An output in S3 after SIGKILL or the loss of the host, or beyond the 2 GiB that `map` keeps of its own writes | Complete the upload under a temporary key before the script continues, and publish it by a copy on the server. That copies each such output |
| Merged and collected files after the loss of the host | Record in the job that its script has continued, so that the pool's cleanup keeps them |
| The host is cut off and has lost its lock, and its script changes the input after the pool's check | Keep the staging file open, and copy it back |
| An orphan in another process group changes the input after the check | End the command through a cgroup or a PID namespace |
