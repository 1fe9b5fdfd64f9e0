"""What a resident parent loads without reading it in the usual way: SQLite and Python's sources."""

import contextlib
import py_compile
import sqlite3
import sys

import pytest
from local_pool import wait_until
from parent_client import EXPECTED_OUTPUT, Client, read_error, read_output

CONNECT = """
import sqlite3
connection = sqlite3.connect("labels.db")
label = connection.execute("SELECT label FROM labels").fetchone()[0]
"""
CLOSE = "connection.close()\n"
LOAD = """
import os, time
os.mkdir("loading")
while os.path.exists("loading"):
    time.sleep(0.02)
"""
PRINT = """
import sys
for name in open(sys.argv[1]).read().split()[::4]:
    print(name, label)
"""
UPDATE = "UPDATE labels SET label = 'two'"


@pytest.fixture
def client(shared_pool, tmp_path):
    return Client(shared_pool, tmp_path)


def connect_to_database(client):
    return contextlib.closing(sqlite3.connect(client.directory / "labels.db", isolation_level=None))


def create_database(client, journal_mode):
    with connect_to_database(client) as connection:
        connection.execute(f"PRAGMA journal_mode = {journal_mode}")
        connection.executescript("CREATE TABLE labels (label); INSERT INTO labels VALUES ('one')")


def format_command(script):
    return [sys.executable, "-c", script + PRINT, "{}"]


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
@pytest.mark.parametrize("steps", [CLOSE + LOAD, LOAD + CLOSE], ids=["closed", "open"])
def test_commit_during_the_load_counts(client, journal_mode, steps):
    create_database(client, journal_mode)
    parent = client.start_parent(command=format_command(CONNECT + steps))
    wait_until((client.directory / "loading").exists)
    with connect_to_database(client) as connection:
        connection.execute(UPDATE)
    (client.directory / "loading").rmdir()
    assert parent.stdout.readline() == "ready\n"
    assert "labels.db" in read_error(client.start_job())


@pytest.mark.parametrize("has_earlier_commit", [False, True])
def test_commit_to_the_write_ahead_log_counts_and_a_read_does_not(client, has_earlier_commit):
    create_database(client, "WAL")
    with connect_to_database(client) as writer:
        if has_earlier_commit:
            writer.execute("CREATE TABLE notes (note)")
        client.start_ready_parent(command=format_command(CONNECT + CLOSE))
        assert writer.execute("SELECT * FROM labels").fetchall() == [("one",)]
        assert read_output(client.start_job()) == EXPECTED_OUTPUT
        writer.execute(UPDATE)
        assert "labels.db-wal has changed" in read_error(client.start_job())


@pytest.mark.parametrize("journal_mode", ["DELETE", "OFF", "WAL"])
def test_own_commit_does_not_count(client, journal_mode):
    create_database(client, "WAL" if journal_mode == "WAL" else "DELETE")
    update = f'connection.executescript("PRAGMA journal_mode = {journal_mode}; {UPDATE}")\n'
    client.start_ready_parent(command=format_command(CONNECT + update + CLOSE))
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    with connect_to_database(client) as connection:
        connection.execute("DELETE FROM labels")
    assert "labels.db has changed" in read_error(client.start_job())


def test_source_of_a_compiled_module_counts(client):
    source_path = client.directory / "labels.py"
    source_path.write_text("label = 'one'")
    py_compile.compile(source_path)
    client.start_ready_parent(command=format_command("from labels import label"))
    assert read_output(client.start_job()) == EXPECTED_OUTPUT
    source_path.write_text("label = 'three'")
    assert "labels.py has changed" in read_error(client.start_job())
