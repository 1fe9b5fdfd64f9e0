# A script that resolves its input's path fails with bowtie2 or STAR

Found by a tester (a model) of the clients. Open, and no fix has been tried.

**Symptom.** With `$(realpath "$1")` or a link to the input, bowtie2's `--no-unal` is refused for its pipe, and STAR with `--outTmpDir` exits with status 102.

**Cause.** A process asks for its policy at its start only if its command line has the input as it was spelled. The arguments are therefore replaced too late, or not at all.

**Fix left to try.** Also compare the absolute and the canonical path, in the shim and in the command. That changes which helpers of a script count as readers of the input, and covers no link.

**Test.** The known issue `resolved_input_path_refuses_bowtie2`.
