"""Mistyped command lines are refused before anything runs."""

import pytest

MAP = "map --clones 1 --assume-independent"
STRAY_WORD = "unexpected argument './b.fa': --input takes one value"


@pytest.mark.parametrize(
    "command_line, expected_error",
    [
        (f"{MAP} --input ./a.fa ./b.fa --output out -- cat {{}}", STRAY_WORD),
        (f"{MAP} --output out --input ./a.fa ./b.fa -- cat {{}}", STRAY_WORD),
        (f"{MAP} --output out --input ./a.fa ./b.fa cat {{}}", STRAY_WORD),
        (f"{MAP} --output out --input=./a.fa ./b.fa --parent name", STRAY_WORD),
        (f"{MAP} ./b.fa --input a.fa --output out -- cat {{}}", "unexpected argument './b.fa'"),
        (f"{MAP} --input a.fa --output -- cat {{}}", "--output lacks its value"),
        (f"{MAP} --input a.fa --output --sort -- cat {{}}", "--output lacks its value"),
        (f"{MAP} --input a.fa --output out.bam##idx##out.bai -- cat {{}}", "NAME##idx##INDEX"),
        (f"{MAP} --input=a.fa,b.bam##idx##b.bai --output out -- cat {{}}", "--input does not"),
        (f"{MAP} --input a.fa --output out --report a##idx##b -- cat {{}}", "--report does not"),
        ("serve name --detach ./b.fa -- cat {}", "unexpected argument './b.fa'"),
        ("serve --detach -- sh ./b.fa {}", "NAME is required before --"),
        ("run --clone-hosts host1 ./b.fa -- true", "--clone-hosts takes one value"),
        ("local exec host0 ./b.fa -- true", "unexpected argument './b.fa'"),
    ],
)
def test_mistake_is_named(shared_pool, tmp_path, command_line, expected_error):
    # As a script, such a file creates the file `read`.
    for name in ("a.fa", "b.fa"):
        (tmp_path / name).write_text(">read\nACGT\n")
        (tmp_path / name).chmod(0o755)
    result = shared_pool.run_command(*command_line.split(), cwd=tmp_path, check=False)
    assert result.returncode != 0 and expected_error in result.stderr
    assert sorted(path.name for path in tmp_path.iterdir()) == ["a.fa", "b.fa"]


@pytest.mark.parametrize("words", ["echo a", "-- echo a", "-- echo a -- --host b##idx##c"])
def test_program_keeps_its_arguments(shared_pool, words):
    result = shared_pool.run_command("run", "--host", "host0", *words.split())
    assert result.stdout == words.partition("echo ")[2] + "\n"
