"""`flockfork map` refuses commands whose merged output would differ from a plain run's."""

import bz2
import gzip
import lzma
import os
import shutil
import signal
import subprocess
import sys

import pytest
from local_pool import FLOCKFORK_PATH, wait_until
from map_jobs import ALIGNERS, CLONE_COUNT, MapJob, generate_reads, get_aligner_command

MATES = generate_reads()
READS = MATES[:1]
SPLIT_REFUSAL = "output depends on where the input is cut"
FOOTER_COMMAND = ["awk", 'NR % 4 == 1; END { print "total", NR / 4 }', "{}"]
NAMES_COMMAND = ["sed", "-n", "1~4p", "{}"]


def get_python_command(script, *arguments):
    return [sys.executable, "-c", f"import os, sys\n{script}", "{}", *arguments]


def assert_refusal(pool, job, *expected_texts, options=()):
    result = job.run_map(pool, *options, check=False)
    assert result.returncode == 1
    for expected_text in expected_texts:
        assert expected_text in result.stderr
    job.assert_no_output_remains()


def generate_short_records(record_count):
    return ([f">read{index}\nACGT\n" for index in range(record_count)],)


def has_run_split_check(job):
    return "split_check_end" in job.read_report()["elapsed_seconds"]


def list_fork_ids(pool):
    return {row["fork_id"] for row in pool.read_json("forks")}


def run_in_mount_namespace(pool, job, setup_script, *options):
    script = f'set -e; {setup_script}; exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, "sh", FLOCKFORK_PATH]
    return subprocess.run(
        command + job.format_arguments(*options),
        cwd=job.directory,
        env=pool.environment,
        timeout=120,
        capture_output=True,
        text=True,
    )


def test_refusal_shows_first_difference_and_can_be_overridden(shared_pool, tmp_path):
    records = [f"@read{index}/1\n{'A' * 10000}\n+\n{'I' * 10000}\n" for index in range(3)]
    job = MapJob(tmp_path, FOOTER_COMMAND, (records,))
    expected_lines = ["only whole:    line 6: total 5", "only in parts: line 3: total 2"]
    earlier_fork_ids = list_fork_ids(shared_pool)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, *expected_lines)
    (fork_id,) = list_fork_ids(shared_pool) - earlier_fork_ids
    wait_until(lambda: shared_pool.read_json("inspect", fork_id)["phase"] == "finished")
    job.run_map(shared_pool, "--allow-split-dependence")
    assert job.read_output_lines() == ["@read0/1", "@read1/1", "total 2", "@read2/1", "total 1"]


@pytest.mark.parametrize("record_count, clone_count", [(0, 3), (2, 3), (100, 1)])
def test_input_that_is_not_cut_is_not_checked(shared_pool, tmp_path, record_count, clone_count):
    job = MapJob(tmp_path, FOOTER_COMMAND, (READS[0][:record_count],), clone_count)
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize(
    "command",
    [
        ["cat", "-n", "{}"],
        ["wc", "-l", "{}"],
        ["tail", "-4", "{}"],
        ["awk", "NR <= 4000", "{}"],
        ["awk", "NR % 400 == 1", "{}"],
        ["awk", "NR % 4 == 1 { print previous, $0; previous = $0 }", "{}"],
        ["sh", "-c", 'exec awk \'END { printf "%d", NR }\' "$0"', "{}"],
        # The child process runs without the shim, and reads the whole file.
        get_python_command("open(sys.argv[1]).read(); os.system('env -i zcat < reads1')"),
    ],
)
def test_split_dependent_program_is_refused(shared_pool, tmp_path, command):
    assert_refusal(shared_pool, MapJob(tmp_path, command, READS), SPLIT_REFUSAL)


def test_deduplication_is_refused_if_duplicates_follow_the_sample(shared_pool, tmp_path):
    sequences = [f"{index:013b}".translate(str.maketrans("01", "AC")) for index in range(5000)]
    records = [f">read{index}\n{bases}\n" for index, bases in enumerate(sequences * 2)]
    job = MapJob(tmp_path, ["awk", "NR % 2 == 0 && !seen[$0]++", "{}"], (records,))
    assert_refusal(shared_pool, job, SPLIT_REFUSAL)


def test_sample_grows_if_a_filter_selects_none_of_it(shared_pool, tmp_path):
    records = [f">read{index}\n{'C' if index % 4000 == 3999 else 'A'}\n" for index in range(12_000)]
    job = MapJob(tmp_path, ["awk", "/^C/ { print NR }", "{}"], (records,))
    assert_refusal(shared_pool, job, SPLIT_REFUSAL)
    job.command = ["grep", "^C", "{}"]
    job.run_map(shared_pool, "--max-attempts=1")
    assert job.read_output_lines() == ["C"] * 3


@pytest.mark.parametrize(
    "command", [["tail", "-20000"], ["awk", "NR<=20000"], ["awk", "-f", "limit.awk"]]
)
def test_sample_grows_beyond_a_limit_that_no_task_reaches(shared_pool, tmp_path, command):
    (tmp_path / "limit.awk").write_text("NR <= 20000")
    job = MapJob(tmp_path, [*command, "{}"], generate_short_records(15_000))
    assert_refusal(shared_pool, job, "sample of the input", SPLIT_REFUSAL)


def test_program_that_leaves_records_in_its_pipe_fails(shared_pool, tmp_path):
    (tmp_path / "limit.sed").write_text("20000q")
    job = MapJob(tmp_path, ["sed", "-f", "limit.sed", "{}"], generate_short_records(90_000))
    assert_refusal(shared_pool, job, "exited before it had read all")


@pytest.mark.parametrize(
    "name, option",
    [
        ("bowtie2", "-u500000"),
        ("bowtie2", "--upto=500000"),
        ("bowtie2", "--skip=500000"),
        ("hisat2", "-qs500000"),
        ("STAR", "--readMapNumber 500000"),
    ],
)
def test_read_limit_beyond_every_sample_is_refused(
    shared_pool, tmp_path, index_directory, name, option
):
    command = get_aligner_command(name, index_directory) + option.split()
    job = MapJob(tmp_path, command, generate_short_records(100_000))
    assert_refusal(shared_pool, job, f"`{option}` limits the number of reads")


@pytest.mark.parametrize("tag", ["SO:coordinate", "SO:queryname"])
def test_order_counts_if_the_header_declares_one(shared_pool, tmp_path, tag):
    script = f"print('@HD\\t{tag}'); sys.stdout.writelines(FUNCTION(open(sys.argv[1])))"
    job = MapJob(tmp_path, get_python_command(script.replace("FUNCTION", "sorted")), READS)
    assert_refusal(shared_pool, job, f"SAM header declares {tag}")
    job.command = get_python_command(script.replace("FUNCTION", "list"))
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_header_that_counts_reads_is_refused(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["awk", "END { print NR }", "{}"], READS)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, options=["--header-lines=1"])


@pytest.mark.parametrize("clone_count", [2, CLONE_COUNT])
def test_check_loads_no_index_and_leaves_no_fork(shared_pool, tmp_path, clone_count):
    script = """
from concurrent.futures import ThreadPoolExecutor
print("index loaded", file=sys.stderr, flush=True)
executor = ThreadPoolExecutor(1)
executor.submit(int).result()
sys.stdout.writelines(executor.map(str.lower, open(sys.argv[1])))
"""
    job = MapJob(tmp_path, get_python_command(script), READS, clone_count)
    earlier_fork_ids = list_fork_ids(shared_pool)
    assert job.run_map(shared_pool).stderr.count("index loaded") == 1
    assert has_run_split_check(job)
    assert job.read_output_lines() == job.run_standalone()
    assert list_fork_ids(shared_pool) - earlier_fork_ids == {job.read_report()["fork_id"]}


@pytest.mark.parametrize(
    "command",
    [
        ["paste", "{}", "{}"],
        ["awk", 'NR % 4 == 2 { printf "%s", $0 }', "{}"],
        get_python_command("print(*dict.fromkeys(list(open(sys.argv[1]))[::4]), sep='', end='')"),
        # Fails on a name that is not in the input.
        get_python_command(
            "for name in list(open(sys.argv[1]))[::4]: print(range(1200)[int(name[5:-3])])"
        ),
    ],
)
def test_split_independent_program_needs_no_option(shared_pool, tmp_path, command):
    job = MapJob(tmp_path, command, READS)
    job.run_map(shared_pool)
    assert sorted(job.read_output_lines()) == sorted(job.run_standalone())


@pytest.mark.parametrize(
    "command",
    [["sort", "{}"], get_python_command("print(*sorted(map(len, open(sys.argv[1]))), sep='\\n')")],
)
def test_program_that_sorts_is_refused(shared_pool, tmp_path, command):
    assert_refusal(shared_pool, MapJob(tmp_path, command, READS), "the order of the program's")


@pytest.mark.parametrize(
    "script",
    [
        "sys.stdout.writelines([*open(sys.argv[1]), *open(sys.argv[2])])",
        "lines = [*open(sys.argv[1]), *open(sys.argv[2])]\n"
        "sys.stdout.writelines(sorted(lines, key=lambda _: os.urandom(8)))",
    ],
)
def test_inputs_in_sequence_and_a_random_order_are_accepted(shared_pool, tmp_path, script):
    job = MapJob(tmp_path, get_python_command(script, "{2}"), MATES)
    job.command[-2] = "{1}"
    job.run_map(shared_pool)
    assert sorted(job.read_output_lines()) == sorted(job.run_standalone())


def test_dependence_at_a_cut_of_the_job_is_refused(shared_pool, tmp_path):
    script = '/^@read0\\// { seen = 1 } NR % 4 == 1 { print $1, $1 == "@read200/1" && seen }'
    assert_refusal(shared_pool, MapJob(tmp_path, ["awk", script, "{}"], READS), SPLIT_REFUSAL)


def test_program_without_output_passes_only_if_the_sample_is_the_input(shared_pool, tmp_path):
    (tmp_path / "skip.awk").write_text("NR > 300000")
    job = MapJob(tmp_path, ["awk", "-f", "skip.awk", "{}"], generate_short_records(160_000))
    assert_refusal(shared_pool, job, "wrote nothing for a sample")
    job.command = ["grep", "-w", "read159999", "{}"]
    job.run_map(shared_pool)
    assert job.read_output_lines() == [">read159999"]
    job = MapJob(tmp_path, ["awk", "-f", "skip.awk", "{}"], READS)
    job.run_map(shared_pool)
    assert job.read_output_lines() == []


def test_time_in_header_hides_no_column(shared_pool, tmp_path):
    script = """lines = open(sys.argv[1]).read().split()
print("#", os.urandom(8).hex())
for index, line in enumerate(lines): print(line, FIELD)"""
    job = MapJob(tmp_path, get_python_command(script.replace("FIELD", "index")), READS)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, options=["--header-lines=1"])
    job.command = get_python_command(script.replace("FIELD", "len(line)"))
    job.run_map(shared_pool, "--header-lines=1")
    assert job.read_output_lines()[1:] == job.run_standalone()[1:]


@pytest.mark.parametrize(
    "statement",
    [
        "print(*sorted(lines[::2], reverse=True), sep='\\n')",
        "hits = [line for line in lines if line in ('>read5000', '>read15000')]\n"
        "for row in enumerate(hits): print(*row)",
    ],
)
def test_time_in_header_hides_no_other_line(shared_pool, tmp_path, statement):
    script = "import time; lines = open(sys.argv[1]).read().split(); print(f'#{time.time_ns()}')\n"
    job = MapJob(tmp_path, get_python_command(script + statement), generate_short_records(20_000))
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, options=["--header-lines=1"])
    job.command = get_python_command(script + "print(*lines, sep='\\n')")
    job.run_map(shared_pool, "--header-lines=1")


def test_field_that_varies_in_one_record_is_ignored_in_all(shared_pool, tmp_path):
    # Like a duration, the field is large for a task's first read, and sometimes for another.
    script = """for index, name in enumerate(open(sys.argv[1]).read().split()[::4]):
    print(name, os.urandom(8).hex() if name == "@read7/1" else int(index == 0))"""
    job = MapJob(tmp_path, get_python_command(script), READS)
    job.run_map(shared_pool)
    assert job.output_path.read_text().split()[::2] == "".join(READS[0]).split()[::4]


def test_collected_files_count_as_output(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sed", "-n", "w part", "{}"], generate_short_records(100_000))
    job.run_map(shared_pool, "--collect-directory=parts")
    assert sum(path.read_text().count(">") for path in tmp_path.glob("parts/*/part")) == 100_000


def test_merged_files_are_compared(shared_pool, tmp_path, index_directory):
    # Unlike the built-in profile, this one does not know that the ordinals depend on the cuts.
    (tmp_path / "star.toml").write_text(
        "[star]\nprocess = 'STAR*'\ninput = 'fork-at-read'\n"
        "log_files = ['Log.out', 'Log.progress.out', 'Log.std.out', 'SJ.start_gap.tsv']"
    )
    options = "--outSAMtype BAM Unsorted --outSAMreadID Number".split()
    job = MapJob(tmp_path, get_aligner_command("STAR", index_directory) + options, READS)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, options=["--profile=star.toml"])
    job.command[-1] = "Standard"
    job.run_map(shared_pool, "--profile=star.toml")
    assert has_run_split_check(job) and (tmp_path / "Aligned.out.bam").stat().st_size > 10_000


def test_gzip_output_is_compared_as_text(shared_pool, tmp_path):
    script = "import gzip; sys.stdout.buffer.write(gzip.compress(open(sys.argv[1], 'rb').read()))"
    job = MapJob(tmp_path, get_python_command(script), READS)
    job.run_map(shared_pool, "--header-lines=0")
    assert gzip.decompress(job.output_path.read_bytes()).decode() == "".join(READS[0])


@pytest.mark.parametrize("compressor", ["bzip2", "lz4", "xz", "zstd"])
def test_other_compressed_output_is_compared_as_text(shared_pool, tmp_path, compressor):
    script = """import subprocess
subprocess.run([sys.argv[2], "-c"], input=open(sys.argv[1]).read() + sys.argv[3], text=True)"""
    job = MapJob(tmp_path, get_python_command(script, compressor, "footer\n"), READS)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, "footer")
    job.command[-1] = ""
    job.run_map(shared_pool)
    text = subprocess.check_output([compressor, "-dc"], input=job.output_path.read_bytes())
    assert text.decode() == "".join(READS[0])


def test_field_that_varies_between_runs_is_ignored_and_hides_no_ordinal(shared_pool, tmp_path):
    script = "for index, line in enumerate(open(sys.argv[1])): print(os.urandom(8).hex(), FIELD)"
    job = MapJob(tmp_path, get_python_command(script.replace("FIELD", "index")), READS)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL)
    job.command = get_python_command(script.replace("FIELD", "line.strip()"))
    job.run_map(shared_pool)
    assert [line.split()[1] for line in job.read_output_lines()] == "".join(READS[0]).split()


def test_signal_during_check_ends_its_fork(shared_pool, tmp_path):
    job = MapJob(tmp_path, NAMES_COMMAND, READS)
    earlier_fork_ids = list_fork_ids(shared_pool)
    process = job.start_gated_map(shared_pool)
    job.wait_for_clones_at_gate(process)
    process.send_signal(signal.SIGINT)
    process.communicate(timeout=120)
    assert process.returncode == 128 + signal.SIGINT
    (fork_id,) = list_fork_ids(shared_pool) - earlier_fork_ids
    wait_until(lambda: shared_pool.read_json("inspect", fork_id)["state"] == "failed")
    job.assert_no_output_remains()


def test_check_survives_loss_of_a_host(create_pool, tmp_path):
    pool = create_pool(CLONE_COUNT + 2)
    job = MapJob(tmp_path, NAMES_COMMAND, READS)
    process = job.start_gated_map(pool)
    job.wait_for_clones_at_gate(process)
    (fork_id,) = list_fork_ids(pool)
    pool.inject_fault(pool.read_json("inspect", fork_id)["members"][0]["host"], "kill")
    job.open_gate()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize("name", ALIGNERS)
def test_vouched_command_is_not_checked(shared_pool, tmp_path, index_directory, name):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory, is_paired=True), MATES)
    job.run_map(shared_pool)
    assert not has_run_split_check(job)


@pytest.mark.parametrize(
    "name, extra_arguments",
    [
        ("minimap2", "--max-chain-skip 20"),
        ("bowtie2", "--upto 1000000"),
        ("bowtie2", "--sam-no-qname-trunc"),
        ("STAR", "--readQualityScoreBase 33"),
        ("kraken2", "--output /dev/stdout"),
    ],
)
def test_unlisted_aligner_option_passes_check(
    shared_pool, tmp_path, index_directory, name, extra_arguments
):
    command = get_aligner_command(name, index_directory, is_paired=True) + extra_arguments.split()
    job = MapJob(tmp_path, command, MATES)
    job.run_map(shared_pool)
    assert has_run_split_check(job)
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize(
    "name, extra_arguments, expected_text",
    [
        ("bowtie2", "--skip 10", SPLIT_REFUSAL),
        ("kraken2", "--report /dev/stdout --output -", "the parts cannot be merged"),
        ("STAR", "--outSAMreadID Number", SPLIT_REFUSAL),
        ("STAR", "--twopassMode Basic", "remove --twopassMode"),
        ("STAR", "mates.fa", "also names the reads mates.fa"),
        ("bwa", "mates.fa", "also names the reads mates.fa"),
    ],
)
def test_split_dependent_aligner_argument_is_refused(
    shared_pool, tmp_path, index_directory, name, extra_arguments, expected_text
):
    command = get_aligner_command(name, index_directory) + extra_arguments.split()
    (tmp_path / "mates.fa").write_text("\ufeff\r\n>read0/2\r\nACGT\r\n")
    assert_refusal(shared_pool, MapJob(tmp_path, command, READS), expected_text)


def test_star_list_of_inputs_is_refused_with_its_cause(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["STAR", "--readFilesIn", "{1},{2}"], MATES)
    assert_refusal(shared_pool, job, "comma-separated list")


@pytest.mark.parametrize("options", ["-x ava-ont", "-x ava-ont -m30"])
def test_all_against_all_is_refused_inside_a_script(shared_pool, tmp_path, options):
    job = MapJob(tmp_path, ["sh", "-c", f'minimap2 {options} "$0" "$0"', "{}"], READS)
    assert_refusal(shared_pool, job, "minimap2 gets {} more than once")


def test_bwa_mem_can_name_standard_output(shared_pool, tmp_path, index_directory):
    command = get_aligner_command("bwa", index_directory) + ["-o", "/dev/stdout"]
    job = MapJob(tmp_path, command, READS)
    job.run_map(shared_pool)
    job.assert_tasks_equal_standalone_runs()


def test_bwa_samse_is_refused_with_its_second_input(shared_pool, tmp_path, index_directory):
    reference = str(index_directory / "genome.fa")
    job = MapJob(tmp_path, ["bwa", "samse", reference, "reads.sai", "{}"], READS)
    subprocess.run(["bwa", "aln", "-f", "reads.sai", reference, "reads1"], cwd=tmp_path, check=True)
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, "reads.sai")


@pytest.mark.parametrize(
    "script",
    [
        "gzip mates.fq; ./aligner -ax sr genome.fa {} mates.fq.gz",
        "./aligner -ax sr genome.fa mates.* {}",
        "hisat2-build -q genome.fa genome >&2; hisat2-align-s -x genome -U {},mates.fq",
        "cat {} mates.fq",
    ],
)
def test_read_file_of_unknown_program_is_refused(shared_pool, tmp_path, index_directory, script):
    shutil.copy(shutil.which("minimap2"), tmp_path / "aligner")
    shutil.copy(index_directory / "genome.fa", tmp_path)
    (tmp_path / "mates.fq").write_text("".join(MATES[1]))
    job = MapJob(tmp_path, ["sh", "-c", script], READS)
    assert_refusal(shared_pool, job, "also names the reads mates.fq")


@pytest.mark.parametrize("codec", [bz2, lzma])
def test_mate_file_that_no_argument_names_is_refused(shared_pool, tmp_path, codec):
    script = f"""
import {codec.__name__} as codec
for lines in zip(open(sys.argv[1]), codec.open("mates", "rt")): print(*map(str.strip, lines))
"""
    (tmp_path / "mates").write_bytes(codec.compress("".join(MATES[1]).encode()))
    assert_refusal(shared_pool, MapJob(tmp_path, get_python_command(script), READS), SPLIT_REFUSAL)


def test_process_substitution_can_be_the_reference_but_not_a_mate_file(
    shared_pool, tmp_path, index_directory
):
    reference = index_directory / "genome.fa"
    script = f'minimap2 -x sr {reference} "$0" <(echo @read0/2)'
    job = MapJob(tmp_path, ["bash", "-c", script, "{}"], READS)
    assert_refusal(shared_pool, job, "process substitution")
    job.command[2] = f'minimap2 -x sr <(cat {reference}) "$0"'
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_pipeline_that_starts_with_the_input_is_refused_with_a_remedy(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", "cat {} | sed -n 1~4p"], READS)
    assert_refusal(shared_pool, job, "pass {} as an argument to the last program")


def test_child_of_clone_recognizes_input_under_another_device_number(shared_pool, tmp_path):
    script = "open(sys.argv[1]).read(); os.system('setsid -w wc -c ../job/' + sys.argv[1])"
    job = MapJob(tmp_path / "job", get_python_command(script), READS)
    # As on NFS, the parent's host and the clones' hosts agree on the inode but not on the device.
    setup_script = """mkdir ../upper ../work ../merged
        mount -t overlay -o lowerdir=.,upperdir=../upper,workdir=../work overlay ../merged
        cd ../merged"""
    options = ["--allow-split-dependence", "--max-attempts=1"]
    result = run_in_mount_namespace(shared_pool, job, setup_script, *options)
    assert "only the forked process can open the input, not wc" in result.stderr
    assert result.returncode == 1


def test_socket_is_in_tmpdir_of_any_length(shared_pool, tmp_path):
    temporary_directory = tmp_path / ("long" * 50)
    temporary_directory.mkdir()
    job = MapJob(tmp_path, ["sh", "-c", "ls $TMPDIR/*; cat {}"], READS)
    environment = shared_pool.environment | {"TMPDIR": temporary_directory.name}
    shared_pool.run_command(*job.format_arguments(), cwd=tmp_path, env=environment)
    assert job.output_path.read_text() == "socket\n" + "".join(READS[0])
    assert not os.listdir(temporary_directory)


def test_job_runs_if_tmp_is_read_only(shared_pool, tmp_path):
    job = MapJob(tmp_path, NAMES_COMMAND, READS)
    setup_script = """mount --bind . .; mount --rbind /tmp /tmp; mount -o remount,bind,ro /tmp
        cd $PWD; unset TMPDIR"""
    result = run_in_mount_namespace(shared_pool, job, setup_script)
    assert result.returncode == 0, result.stderr
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize("options", [[], ["--print-qname"]])
def test_index_of_several_parts_is_refused(shared_pool, tmp_path, index_directory, options):
    command = ["minimap2", "-xsr", "-I30k", *options, str(index_directory / "genome.fa"), "{}"]
    job = MapJob(tmp_path, command, READS)
    assert_refusal(shared_pool, job, "the index has several parts")
    job.run_map(shared_pool, "--allow-split-dependence")
    assert sorted(job.read_output_lines()) == sorted(job.run_standalone())


def test_late_read_limit_of_head_is_refused(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["head", "-n", "500000", "{}"], generate_short_records(100_000))
    assert_refusal(shared_pool, job, "limits the number of reads")


def test_adapter_detection_of_fastp_is_refused(shared_pool, tmp_path):
    shutil.copy("/bin/cat", tmp_path / "fastp")
    job = MapJob(tmp_path, ["./fastp", "{}"], generate_short_records(100_000))
    assert_refusal(shared_pool, job, "--adapter_sequence")
    job.command.append("-A")
    job.run_map(shared_pool)


@pytest.mark.parametrize("record", [">read{} a\nACGT\n", "@read{} a\nACGT\n+\n@III\n"])
def test_deduplication_by_name_needs_unique_names(shared_pool, tmp_path, record):
    command = ["awk", "/read/ && !seen[$1]++", "{}"]
    records = [record.format(index) for index in range(10_000)]
    job = MapJob(tmp_path, command, ([*records, records[3500]],))
    assert_refusal(shared_pool, job, SPLIT_REFUSAL, '"read3500"')
    job = MapJob(tmp_path, command, (records,))
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_deduplication_by_name_and_mate_number_is_refused(shared_pool, tmp_path):
    records = [f">read{index} 1:N:0:{tag}\nACGT\n" for tag in "AC" for index in range(4000)]
    command = ["awk", "/^>/ && !seen[$1, substr($2, 1, 1)]++", "{}"]
    assert_refusal(shared_pool, MapJob(tmp_path, command, (records,)), SPLIT_REFUSAL, '"read0"')


def test_repeated_names_are_accepted_for_other_programs(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["awk", "/read/", "{}"], (generate_short_records(4000)[0] * 2,))
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_failure_on_the_duplicates_of_the_sample_does_not_fail_the_fork(shared_pool, tmp_path):
    script = "for name in list(open(sys.argv[1]))[::4]: print(range(1200)[int(name[5:-3])])"
    job = MapJob(tmp_path, get_python_command(script), READS)
    job.run_map(shared_pool)
    shared_pool.run_command("wait", job.read_report()["fork_id"])
