# Making `flockfork map` safe for unknown programs

Release 0.3.0 exited with status 0 and a wrong output in these cases:

| Command | Result |
|---|---|
| `bwa samse ref.fa r1.sai {}` | 74 of 100 reads at other reads' positions |
| `minimap2-2.24 ... {} r2.fq`, `STAR ... {} r2.fa`, `hisat2 -U {},r2.fq` | Wrong pairs, or a lane once per clone |
| `minimap2 -x ava-ont {} {}` | 25 of 114 overlaps |
| `kraken2 --report /dev/stdout`, `STAR --outSAMreadID Number`, awk with `END` | Reports, ordinals and footers once per slice |
| A clone runs `cat` on the input's absolute path, on a shared file system | 300 records for 100 |

Its guard looked at the arguments of five programs, chosen by name, and trusted every other program.

## What decides

| Option | Verdict |
|---|---|
| More programs and forbidden options in the list | Rejected. The next program or option is wrong again |
| Refuse each FASTQ file in the arguments | Rejected. `minimap2 reads.fq {}` is correct, a `.sai` file is not FASTQ, and a script can open a file that no argument names |
| Refuse each file that is half read at the fork point, or opened later | Rejected. An index of several parts looks the same, and stdio buffers a small `.sai` file whole |
| Run a sample whole and in two parts | Chosen. It needs no knowledge of the program. The files in the arguments only serve to explain a refusal |

Profiles now list what is known to be right, so a gap in them costs a check and never a wrong result. They
are still needed: `bwa mem` breaks ties by ordinal, which is valid and would fail the check. The command
evaluates them on `/proc/PID/cmdline` of the process that connects, so wrappers and `sh -c` need no parsing.

Two things are refused by structure, because no sample can run: an unread pipe from another process, and an open
of the input by a clone's child. A repeated placeholder was a third, which refused the correct `paste {} {}`. The
sample's duplicates show an all-against-all comparison, so now only a sample without output refuses it untested.

## Where the sample runs

| Option | Verdict |
|---|---|
| Three new processes | Not built. Three more index loads, and wrapper scripts repeat their side effects |
| `fork(2)` at the fork point | Not built. It loses threads, which bowtie2 has by then, shares file offsets, and has no guard of file output |
| A fork of three clones before the job's own | Chosen. It tests the very state that the job runs. The clones inherit the sample in memory |
| The same, beside the job's fork | Not built. It would hide the check's time, but needs capacity that the job does not |

The time from the fork point to the end of the check, three runs each, on a local pool of five hosts on one
machine with 32 cores and a load average of 37. A vouched command pays nothing.

| Program | Seconds |
|---|---|
| `sed -n p` | 0.28, 0.29, 0.25 |
| A renamed minimap2 with one thread and an index of 159 MB, pairs of 150 bases | 1.06, 1.88, 1.13 |

Untuned trials: `blastn -outfmt 6`, `hisat2 -p2` and `bwa bwasw` pass on simulated reads of a random genome, and
`blastn -outfmt 7` is refused for its last line, which counts the queries.

## The sample

- The first records alone rarely hold duplicates or overlaps, so the second part ends with a copy of the first.
  The copies get new names: a script that keeps reads in a dictionary is correct on real files. If the program
  fails on them, the check runs again without them.
- The cut is at no multiple of 3, 4, 5 or 7, or a program that keeps every hundredth read would pass.
- A first version had one sample size. `awk '/rare/ { print NR }'` would pass it, and `grep rare` would fail
  it by its exit status. Both now lead to a sample of 32 times the size.
- A size chosen from the measured speed would suit slow programs, but the verdict would depend on load.
- Times and host names differ without any cut. After a difference all three runs are repeated, and the fields
  that vary between equal runs are ignored. Ignoring whole lines would hide an ordinal next to a time.

## Read limits

68 commands were compared with plain runs, most on 30,000 reads with three clones. Eleven ended with status 0 and
other records, and each had a limit above the sample's 4,500 records: `head`, `tail`, `sed Nq`, `awk 'NR<=N'`,
`islice`, `grep -m`, `seqtk sample`, `bowtie2 -u` and `STAR --readMapNumber`. No single measure finds all.

| Measure | Finds | Misses |
|---|---|---|
| The program must reach its last record. Before, records counted as read once they were in the pipe of 1 MiB | A limit below the slice size | A limit between the slice size and the input size; a stop inside the program's last buffer |
| The sample grows beyond the numbers in unlisted arguments | Limits of up to about 100,000 short reads, in any program | Limits in script files. An unrelated number costs up to 32 times the check's time |
| Profiles name read limit options | Limits of any size | Unknown programs |

## The parent's temporary files

A Python script with a `TemporaryDirectory` failed, because the first clone to exit deleted the directory.

| Option | Verdict |
|---|---|
| A seccomp filter makes every deletion in a sample's clone succeed without effect | Not built. It leaks the clone's own files, and the job's clones still race |
| The daemon's file guard decides | Not built. It would change `ff_forbid_file_output` for all callers, and nobody would delete the files |
| The shim passes the deletion of an entry that is older than the clone to the parent | Chosen. A child process such as `rm` still deletes at once |

## A clone's child on another host

The shim recognized the input by `st_dev` and `st_ino` of the parent's host. An overlay mount that only the
parent has reproduces what NFS does: the same inode under another device number. The input is now recognized
by its path, or by inode, size and modification time.

The child must also fail the job, since the clone may ignore its status, and it cannot reach the command's
socket. An environment variable does not reach it when the program passes its own copy of the environment, and
Python's `subprocess` closes descriptors. The clone's process ID is kept in the unused `RLIMIT_LOCKS`.

## The default no longer guesses

Release 0.5.0 still exited 0 for `awk 'NR <= ENVIRON["LIMIT"]'`. No sample can decide independence, so the user now states it.

| Option | Verdict |
|---|---|
| Search more sources for numbers: the environment, configuration files | Rejected. Each search had missed the next case, and an unrelated number cost up to 32 times the check's time |
| Always run the largest sample | Rejected. One task aligns 96,000 records before the job starts, and a larger limit still passes |
| Refuse unless a profile or `--assume-independent` vouches | Chosen. The search for numbers in arguments and scripts was deleted with it, and [restored later](bugs/assume_independent_accepts_read_limits.md) |

The test of repeated names stays, since it observes the program instead of guessing from its text.

New profiles were compared with plain runs on 4,000 simulated reads of two E. coli strains, in 9 to 13 tasks:

- `blastn -outfmt 6` gave equal output, also with `-max_target_seqs 1`, although it batches its queries.
- Wrong guess: fastp with a given adapter treats each read by itself. It enables poly-G trimming if its first read's name starts with
  `NS`, `NB`, `NDX` or `A0`. Demanding `-g` or `-G` would have excluded the usual command, so the job compares the tasks' first names instead.
- fastp's own order varies between runs with its default of three threads.
- cutadapt is a Python script, for which no profile can vouch. vsearch mostly sorts or clusters.
