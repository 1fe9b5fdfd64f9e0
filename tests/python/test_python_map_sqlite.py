"""Items of flockfork.map cannot use the parent's connection to an SQLite file, only their own."""

import subprocess
import sys
import textwrap

import pytest

PRELUDE = """
import contextlib, functools, gc, os, sqlite3, subprocess, sys, tempfile, threading, time
import flockfork
from pytest import raises

OPTIONS = dict(clone_count=1, max_attempts=1, queue_timeout=60, timeout=60)
map_items = functools.partial(flockfork.map, **OPTIONS)

def create_database(journal_mode="delete", uri="file:database"):
    connection = sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
    connection.executescript(f'''pragma journal_mode={journal_mode};
        create table settings as select 'old' as value;
        create table progress as select 'none' as value''')
    return connection

def read_setting(connection):
    return connection.execute("select value from settings").fetchall()[0][0]

def expect_refusal(function):
    with raises(sqlite3.ProgrammingError, match="connect in the initializer"):
        map_items(lambda _: function(), [0])

@contextlib.contextmanager
def start_item(function):  # A clone calls the function after the end of the block.
    def call_function(directory):
        while os.path.exists(directory):
            time.sleep(0.01)
        return function()
    with tempfile.TemporaryDirectory(dir=".") as directory:
        yield flockfork.imap(call_function, [directory], **OPTIONS)
"""


@pytest.fixture
def run_script(shared_pool, tmp_path):
    return lambda script: shared_pool.run_command(
        "run", "--", "env", "-C", tmp_path, sys.executable, "-c", PRELUDE + textwrap.dedent(script)
    )


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_every_use_of_an_inherited_connection_raises(run_script, journal_mode):
    run_script(f"""
        database = create_database({journal_mode!r})
        cursor = database.execute("select * from settings, sqlite_master")
        attaching = sqlite3.connect(":memory:")
        attaching.execute("attach 'database' as other")
        unused = sqlite3.connect("file:database?immutable=1", uri=True)
        for function in (
            lambda: read_setting(database),
            lambda: read_setting(attaching),
            lambda: read_setting(unused),
            lambda: database.backup(sqlite3.connect(":memory:")),
            lambda: map_items(read_setting, [database]),
            functools.partial(database.executescript, "delete from settings"),
            database.blobopen("settings", "value", 1, readonly=True).read,
            cursor.fetchall,
        ):
            expect_refusal(function)
        assert read_setting(database) == "old" and len(cursor.fetchall()) == 2
    """)


def test_uncommitted_rows_of_a_writer_without_a_journal_are_not_read(run_script):
    run_script("""
        database = create_database()
        writer = subprocess.Popen([sys.executable, "-c", '''if True:
            import sqlite3
            writer = sqlite3.connect("database")
            writer.executescript("pragma journal_mode=memory; pragma cache_size=1; begin;"
                "update settings set value = 'new'; update progress set value = zeroblob(999999)")
            print(flush=True)
            input()
        '''], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        writer.stdout.readline()
        expect_refusal(lambda: read_setting(database))
        with raises(sqlite3.OperationalError, match="locked"):
            map_items(lambda _: read_setting(sqlite3.connect("database", timeout=0)), [0])
        writer.communicate(b"\\n")
    """)


def test_databases_in_memory_stay_usable(run_script):
    run_script("""
        database, copy = create_database(uri=":memory:"), sqlite3.connect(":memory:")
        copy.deserialize(database.serialize())
        def append_text(connection):
            connection.execute("update settings set value = value || 'er'")
            return read_setting(connection)
        assert map_items(append_text, [database, copy]) == ["older"] * 2
    """)


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_initializer_replaces_the_connection(run_script, journal_mode):
    run_script(f"""
        database = create_database({journal_mode!r})
        def connect_database(path):
            global database
            database.close()
            database = sqlite3.connect(path, isolation_level=None)
        def write_setting(value):
            database.execute("update settings set value = value || ?", [value])
        map_items(write_setting, ["er"], initializer=connect_database, initargs=["database"])
        assert read_setting(database) == "older"
    """)


@pytest.mark.parametrize("journal_mode, vfs", [
    ("delete", "unix"), ("wal", "unix"), ("delete", "unix-dotfile"), ("delete", "unix-excl")
])
@pytest.mark.parametrize("begin", [
    "database.executescript('begin; update settings set value = \\'new\\'')",
    "database.execute('update settings set value = \\'new\\' returning value')",
    "database.blobopen('settings', 'value', 1); handle.write(b'new')",
], ids=["explicit", "cursor", "blob"])
def test_items_leave_the_transaction_of_the_parent_intact(run_script, journal_mode, vfs, begin):
    run_script(f"""
        database = create_database({journal_mode!r}, "file:database?vfs={vfs}")
        handle = {begin}
        file_names = sorted(os.listdir())
        def end_transaction(_):
            global database, handle
            for function in (database.rollback, database.commit, handle.close):
                with raises(sqlite3.ProgrammingError):
                    function()
            database.close()
            del database, handle, function
            gc.collect()
            sqlite3.connect(":memory:")
        map_items(end_transaction, [0])
        assert sorted(os.listdir()) == file_names != ["database"]
        handle.close()
        database.commit()
        database.close()
        assert read_setting(sqlite3.connect("database")) == "new"
    """)


@pytest.mark.parametrize("is_busy", [False, True])
def test_own_connection_reads_a_restarted_wal(run_script, is_busy):
    run_script(f"""
        database = create_database("wal")
        read_setting(database)
        started, finished = threading.Event(), threading.Event()
        database.create_function("wait", 0, lambda: started.set() or finished.wait())
        thread = threading.Thread(target=database.execute, args=["select wait()"])
        if {is_busy}:  # The clone lacks the thread that has locked the connection.
            thread.start()
            started.wait()
        with start_item(lambda: read_setting(sqlite3.connect("database"))) as values:
            finished.set()
            if {is_busy}:
                thread.join()
            database.execute("update settings set value = 'new'")
            assert database.execute("pragma wal_checkpoint(restart)").fetchall()[0][0] == 0
            database.execute("update progress set value = 'done'")
            database.execute("update settings set value = 'newest'")
        assert list(values) == ["newest"]
    """)


def test_own_connection_takes_its_own_lock(run_script):
    run_script("""
        database = create_database()
        cursor = database.execute("select * from settings, sqlite_master")
        with start_item(lambda: read_setting(sqlite3.connect("database", timeout=0))) as values:
            cursor.close()
            database.execute("begin exclusive")
        with raises(sqlite3.OperationalError, match="locked"):
            list(values)
    """)


def test_own_connection_cannot_join_the_shared_cache_of_the_parent(run_script):
    run_script("""
        uri = "file:database?cache=shared"
        database = create_database(uri=uri)
        with raises(sqlite3.OperationalError):
            map_items(lambda _: read_setting(sqlite3.connect(uri, uri=True)), [0])
    """)


def test_thread_that_queries_the_database_blocks_no_job(run_script):
    run_script("""
        database = create_database("wal")
        def query_forever():
            while True:
                read_setting(database)
        threading.Thread(target=query_forever, daemon=True).start()
        for _ in range(10):
            assert map_items(abs, [-1]) == [1]
        os._exit(0)
    """)


def test_threads_of_an_item_commit_beside_the_transaction_of_the_parent(run_script):
    run_script("""
        import concurrent.futures, signal
        database = create_database()
        database.executescript("begin; delete from settings")
        def insert_rows(_):
            signal.alarm(30)  # Ends a deadlock.
            cache = sqlite3.connect("cache", check_same_thread=False, isolation_level=None)
            cache.executescript("pragma synchronous=off; create table t(n)")
            def run_thread(index):
                for value in range(100):
                    cache.execute(f"insert into t values (?) -- {index}", (value,))
            with concurrent.futures.ThreadPoolExecutor(3) as executor:
                list(executor.map(run_thread, range(3)))
            signal.alarm(0)
            return cache.execute("select count(*) from t").fetchone()[0]
        assert map_items(insert_rows, [0]) == [300]
    """)


@pytest.mark.parametrize("parent_connect, item_connect", [
    ("apsw.Connection", "apsw.Connection"),
    ("apsw.Connection", "sqlite3.connect"),
    ("sqlite3.connect", "apsw.Connection"),
])
def test_own_connection_reads_current_rows_with_apsw(run_script, parent_connect, item_connect):
    run_script(f"""
        import apsw
        create_database("wal").close()
        database = {parent_connect}("database")
        read_setting(database)
        with start_item(lambda: read_setting({item_connect}("database"))) as values:
            database.execute("begin")
            database.execute("update settings set value = 'new'")
            database.execute("commit")
        assert list(values) == ["new"]
    """)


def test_inherited_apsw_connection_raises(run_script):
    run_script("""
        import apsw
        create_database().close()
        database, memory_database = apsw.Connection("database"), apsw.Connection(":memory:")
        with raises(Exception, match="connect in the initializer"):
            map_items(lambda _: read_setting(database), [0])
        assert map_items(lambda _: memory_database.execute("select 1").fetchall(), [0]) == [[(1,)]]
        assert read_setting(database) == "old"
    """)


def test_items_leave_the_statements_of_apsw_intact(run_script):
    run_script("""
        import apsw
        create_database().close()
        database = apsw.Connection("database")
        blob = database.blobopen("main", "progress", "value", 1, False)
        cursor = database.execute("insert into settings values (1), (2) returning value")
        next(cursor)
        with raises(ValueError, match="closed blob"):
            map_items(lambda _: blob.read(), [0])
        map_items(lambda _: database.close(), [0])
        assert os.path.exists("database-journal") and list(cursor) == [(2,)]
    """)


@pytest.mark.parametrize("module", ["sqlite3", "apsw"])
@pytest.mark.parametrize("mutex_id", [2, 3, 5], ids=["main", "memory", "generator"])
def test_item_connects_although_another_thread_held_a_global_mutex(run_script, module, mutex_id):
    run_script(f"""
        import _sqlite3, ctypes, {module}
        {module}.Connection(":memory:").close()
        sqlite = ctypes.CDLL(_sqlite3.__file__)
        sqlite.sqlite3_mutex_alloc.restype = ctypes.c_void_p
        mutex = ctypes.c_void_p(sqlite.sqlite3_mutex_alloc({mutex_id}))
        is_held = threading.Event()
        def hold_mutex():  # As a query does for an instant.
            sqlite.sqlite3_mutex_enter(mutex)
            is_held.set()
            time.sleep(600)
        threading.Thread(target=hold_mutex, daemon=True).start()
        is_held.wait()
        def select_value(value):
            connection = {module}.Connection(":memory:")
            return connection.execute("select ?, random()", [value]).fetchone()[0]
        assert map_items(select_value, [7]) == [7]
        os._exit(0)
    """)


def test_item_opens_a_file_although_another_thread_was_opening_one(run_script, tmp_path):
    source = """
        #include <stdatomic.h>
        #include <unistd.h>
        void *sqlite3_mutex_alloc(int), sqlite3_mutex_enter(void*), sqlite3_mutex_leave(void*);
        atomic_int is_held;
        void hold_vfs_mutex(void) {  // As an open does for an instant, without the GIL.
          sqlite3_mutex_enter(sqlite3_mutex_alloc(11));
          is_held = 1;
          usleep(100000);
          sqlite3_mutex_leave(sqlite3_mutex_alloc(11));
        }
    """
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-l:libsqlite3.so.0", "-o", "holder.so"]
    subprocess.run(command, input=source, text=True, cwd=tmp_path, check=True)
    run_script("""
        import ctypes
        create_database().close()
        holder, is_forking = ctypes.CDLL("./holder.so"), threading.Event()
        def hold_mutex():
            is_forking.wait()
            holder.hold_vfs_mutex()
        def wait_for_holder():
            is_forking.set()
            while not ctypes.c_int.in_dll(holder, "is_held"):
                time.sleep(0.001)
        threading.Thread(target=hold_mutex).start()
        os.register_at_fork(before=wait_for_holder)
        assert map_items(lambda path: read_setting(sqlite3.connect(path)), ["database"]) == ["old"]
        assert read_setting(sqlite3.connect("database")) == "old"
    """)


def test_item_reads_current_rows_beside_a_connection_that_opens_during_the_call(run_script):
    run_script("""
        create_database("wal").close()
        is_forking, connections = threading.Event(), []
        def connect_database():
            is_forking.wait()
            connections.append(sqlite3.connect("database", check_same_thread=False))
            read_setting(connections[0])
        (thread := threading.Thread(target=connect_database)).start()
        os.register_at_fork(before=lambda: is_forking.set() or thread.join())
        with start_item(lambda: read_setting(sqlite3.connect("database"))) as values:
            connections[0].executescript("update settings set value = 'new'")
        assert list(values) == ["new"]
    """)
