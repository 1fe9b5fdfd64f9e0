"""What Python and SQLite do in passing on the parent's host fails no item."""

import sys

import pytest

# Each item waits until the parent has called `release_items`.
PRELUDE = """import flockfork, importlib, os, sqlite3, sys, time, warnings
def wait_for_parent():
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.02)
def release_items():
    open(sys.argv[1], "w").close()
"""
CREATE_DATABASE = """database = sqlite3.connect("data/genes.db")
database.executescript("PRAGMA journal_mode=wal; CREATE TABLE a(b); INSERT INTO a VALUES (7)")
database.close()
def connect_and_read():
    global database
    database = sqlite3.connect("data/genes.db")
    return database.execute("SELECT b FROM a").fetchone()[0]
"""


def run_parent(view, script):
    view.run_program("sh", "-c", 'printf %s "$0" >parent.py', PRELUDE + script)
    marker_path = view.shared_directory / f"{view.directory.name}.released"
    return view.run_flockfork("run", "--", sys.executable, "parent.py", marker_path)


def test_item_imports_a_module_whose_bytecode_the_parent_has_refreshed(view):
    view.run_script(
        f"""mkdir data; echo VALUE = 1 >data/model.py; {sys.executable} -m py_compile data/model.py
        echo '# An edit.' >>data/model.py"""
    )
    script = """sys.path.append("data")
def read_value(index):
    if index == 0:
        return len(os.listdir("data/__pycache__"))
    wait_for_parent()
    return importlib.import_module("model").VALUE
values = flockfork.imap(read_value, range(2), 1, queue_timeout=60)
print(next(values))
sys.dont_write_bytecode = False
import model
release_items()
print(next(values))"""
    assert run_parent(view, script).stdout == "1\n1\n"


def test_saved_script_hides_neither_an_exception_nor_a_warning(view):
    script = """def parse_count(text):
    wait_for_parent()
    warnings.warn("a missing value")
    return int(text)
values = flockfork.imap(parse_count, ["NA"], 1, queue_timeout=60)
os.system("echo '# An edit.' >>parent.py")
release_items()
try:
    list(values)
except ValueError as error:
    print(error.__cause__)
"""
    assert "in parse_count\n    return int(text)\nValueError" in run_parent(view, script).stdout


@pytest.mark.parametrize("has_earlier_reader", [False, True])
def test_reader_of_a_database_on_the_parent_host_fails_no_item(view, has_earlier_reader):
    view.run_script("mkdir data")
    script = f"""{CREATE_DATABASE}
import subprocess
READER = "import sqlite3; c = sqlite3.connect('data/genes.db'); c.execute('SELECT * FROM a')"
def start_reader():
    command = [sys.executable, "-uc", READER + "; print(); open(0).read()"]
    reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    reader.stdout.readline()
    return reader
readers = [start_reader()] if {has_earlier_reader} else []
values = flockfork.imap(lambda _: wait_for_parent() or connect_and_read(), [0], 1, queue_timeout=60)
readers.append(start_reader())
release_items()
print(*values)"""
    assert run_parent(view, script).stdout == "7\n"


def test_parent_that_closes_its_database_fails_no_item(view):
    view.run_script("mkdir data")
    script = f"""{CREATE_DATABASE}
connect_and_read()
def read_value(index):
    return index and (wait_for_parent() or connect_and_read())
values = flockfork.imap(read_value, range(2), 1, queue_timeout=60)
next(values)
database.close()
assert os.listdir("data") == ["genes.db"]
release_items()
print(*values)"""
    assert run_parent(view, script).stdout == "7\n"


@pytest.mark.parametrize("statement", ["SELECT 1", "UPDATE a SET b = 8; PRAGMA wal_checkpoint"])
def test_database_is_a_written_file_only_after_a_write(view, statement):
    view.run_script("mkdir data")
    script = f"""{CREATE_DATABASE}
def run_statement(_):
    return connect_and_read(), database.executescript({statement!r}).rowcount
print(flockfork.map(run_statement, [0], 1, queue_timeout=60)[0][0])"""
    result = run_parent(view, script)
    assert result.stdout == "7\n"
    assert ("only clone" in result.stderr) == ("UPDATE" in statement), result.stderr


def test_checkpoint_after_the_fork_hides_no_commit(view):
    # A large directory has no common time for the attributes of its files.
    view.run_script("mkdir data; cd data; seq 600 | xargs touch")
    script = f"""{CREATE_DATABASE}
import subprocess
WRITER = "import sqlite3; c = sqlite3.connect('data/genes.db'); c.executescript('UPDATE a SET b=8')"
command = [sys.executable, "-uc", WRITER + "; print(); open(0).read()"]
writer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
writer.stdout.readline()
def run_step(index):
    if index == 0:
        return len(open("data/genes.db", "rb").read())
    wait_for_parent()
    return connect_and_read()
values = flockfork.imap(run_step, range(2), 1, queue_timeout=60)
next(values)
writer.terminate(); writer.wait()
subprocess.run([sys.executable, "-c", WRITER.replace("UPDATE a SET b=8", "SELECT * FROM a")])
release_items()
try:
    print(next(values))
except flockfork.CloneFailedError as error:
    print(error)"""
    output = run_parent(view, script).stdout
    assert output == "8\n" or ("genes.db" in output and "has changed" in output)
