"""What a parent has open at the fork is used again, also by name, as in a fork(2) child."""

import sys

import pytest
from file_views import run_view_pool

# Defines `run_in_child`, which evaluates an expression in a fork(2) child.
CHILD_SETUP = """
import json
def run_in_child(expression):
    read_fd, write_fd = os.pipe()
    if os.fork() == 0:
        os.write(write_fd, json.dumps(eval(expression)).encode())
        os._exit(0)
    os.close(write_fd)
    with open(read_fd) as pipe:
        return json.load(pipe)
"""
STREAM_SETUP = "entries = os.scandir({!r}); names = [next(entries).name for _ in range({})]".format
READ_STREAM = "hashlib.md5(str(sorted(names + [x.name for x in entries])).encode()).hexdigest()"
SHARED_MEMORY_SETUP = """
def map_object(access=mmap.ACCESS_WRITE):
    with open(PATH, "rb" if access == mmap.ACCESS_READ else "r+b") as file:
        return mmap.mmap(file.fileno(), 0, access=access)
PATH = "/dev/shm/" + os.path.basename(os.getcwd())
Path(PATH).write_bytes(b"old")
inherited = map_object()
"""
SECOND_COPY_MESSAGE = "both by name and through a descriptor or mapping of its parent"


@pytest.fixture(scope="module")
def view_pool(run_pool):
    with run_view_pool(run_pool, 3, has_boot_ids=True) as pool:
        yield pool


def assert_clone_equals_child(fork, expression):
    actual = fork.evaluate(expression)
    assert actual == fork.evaluate(f"run_in_child({expression!r})", member_id=0)
    return actual


@pytest.mark.parametrize("file_system", ["disk", "tmpfs"])
@pytest.mark.parametrize("entry_count, read_count", [(5, 2), (3000, 1), (3000, 1500), (30000, 9)])
def test_listing_continues(view, file_system, entry_count, read_count):
    mount = "mount -t tmpfs data data;" * (file_system == "tmpfs")
    script = f'mkdir data; {mount} (cd data; seq {entry_count} | xargs touch); exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    setup = CHILD_SETUP + STREAM_SETUP("data", read_count)
    with view.start_fork(setup=setup, prefix=prefix) as fork:
        fork.evaluate("Path('data/own').touch()")
        assert_clone_equals_child(fork, READ_STREAM)


def test_listing_of_the_working_directory_and_of_usr_continues(view):
    view.run_script("seq 3000 | xargs touch")
    for path in (".", "/usr/lib/x86_64-linux-gnu"):
        with view.start_fork(setup=CHILD_SETUP + STREAM_SETUP(path, 1)) as fork:
            assert_clone_equals_child(fork, READ_STREAM)


def test_library_is_recognized_under_another_name(view):
    view.run_script(
        "mkdir lib; echo 'int score;' | cc -shared -x c - -o lib/libindex.so.1;"
        "ln -s libindex.so.1 lib/libindex.so; ln lib/libindex.so.1 lib/linked; cp lib/linked copy"
    )
    setup = """
def get_score(path):
    return ctypes.c_int.in_dll(ctypes.CDLL(os.path.abspath(path)), "score")
get_score("lib/libindex.so.1").value = 7
def get_scores(_=None):
    return [get_score(path).value for path in ("lib/libindex.so", "lib/linked", "copy")]"""
    with view.start_fork(setup=CHILD_SETUP + setup) as fork:
        nested_call = "flockfork.map(get_scores, [0], clone_count=1, timeout=60)"
        assert fork.evaluate(nested_call) == [[7, 7, 0]]
        assert assert_clone_equals_child(fork, "get_scores()") == [7, 7, 0]


@pytest.mark.parametrize("position", [0, 3])
def test_descriptor_never_misses_a_write_by_name(view, position):
    view.run_script("printf old >journal")
    with view.start_fork(setup=f"fd = os.open('journal', 0); os.read(fd, {position})") as fork:
        assert fork.evaluate("os.fstat(fd).st_size, os.system('printf +new >>journal')") == [3, 0]
        result = fork.evaluate("os.read(fd, 9).decode()")
    assert result == "old+new"[position:] or SECOND_COPY_MESSAGE in result["failure"]


def test_descriptor_never_misses_a_write_that_keeps_the_size_and_time(view):
    view.run_script("printf old >table; printf new >next; touch -r table next")
    with view.start_fork(setup="fd = os.open('table', os.O_RDONLY)") as fork:
        result = fork.evaluate("os.system('cp -p next table') or os.pread(fd, 9, 0).decode()")
    assert result == "new" or SECOND_COPY_MESSAGE in str(result), result


def test_descriptor_survives_an_open_for_writing_and_a_new_mode(view):
    view.run_script("printf old >table")
    with view.start_fork(setup="fd = os.open('table', os.O_RDONLY)") as fork:
        script = "cat 0<>table; chmod 600 table; ln table backup; rm table"
        expression = f"subprocess.getoutput({script!r}), os.pread(fd, 9, 0).decode()"
        assert fork.evaluate(expression) == ["old", "old"]


@pytest.mark.parametrize("script", ["cat table", "mv table old", "echo new >next; mv next table"])
def test_descriptor_survives_a_read_a_rename_and_a_replacement(view, script):
    view.run_script("printf old >table")
    with view.start_fork(setup=CHILD_SETUP + "fd = os.open('table', 0)") as fork:
        expression = f"subprocess.getoutput({script!r}), os.pread(fd, 9, 0).decode()"
        assert assert_clone_equals_child(fork, expression)[1] == "old"


@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
@pytest.mark.parametrize("script", ["cat table", "mv table old", "echo new >next; mv next table"])
def test_mapping_survives_a_read_a_rename_and_a_replacement(view, sharing, script):
    view.run_script("printf old >table")
    setup = f"""libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
def map_file(path):
    with open(path) as file:
        return libc.mmap(None, 3, mmap.PROT_READ, mmap.{sharing}, file.fileno(), 0)
address = map_file("table")
def read_mappings():
    addresses = [address, *map(map_file, glob.glob("*"))]
    return [ctypes.string_at(entry, 3).decode() for entry in addresses]"""
    with view.start_fork(setup=CHILD_SETUP + setup) as fork:
        expression = f"subprocess.getoutput({script!r}), read_mappings()"
        assert assert_clone_equals_child(fork, expression)[1][0] == "old"


def test_shared_mapping_never_misses_a_write_by_name(view):
    view.run_script("printf old >table")
    # Unlike mmap.mmap, this keeps no descriptor.
    setup = """libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
with open("table") as file:
    address = libc.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)"""
    with view.start_fork(setup=setup) as fork:
        assert fork.evaluate("Path('table').read_text()") == "old"
        result = fork.evaluate("os.system('printf new 1<>table') or ctypes.string_at(address, 3)")
    assert result == "b'new'" or SECOND_COPY_MESSAGE in result["failure"]


@pytest.mark.parametrize(
    "expression, expected",
    [
        ("inherited.write(b'new') and inherited[:]", "new"),
        ("map_object()[:]", "old"),
        ("inherited.write(b'new') and map_object(mmap.ACCESS_READ)[:]", None),
        ("map_object().write(b'new') and inherited[:]", None),
    ],
)
def test_shared_memory_never_has_two_values(view, expression, expected):
    prefix = ["unshare", "-m", "sh", "-ec", 'mount -t tmpfs shm /dev/shm; exec "$@"', "sh"]
    with view.start_fork(setup=SHARED_MEMORY_SETUP, prefix=prefix) as fork:
        result = fork.evaluate(f"({expression}).decode()")
    if result != (expected or "new"):
        assert expected is None and SECOND_COPY_MESSAGE in result["failure"]


NESTED_SETUP = """
fd = os.open("journal", os.O_RDONLY)
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
with open("table") as file:
    address = libc.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
def run_in_nested_clone(expression):
    with flockfork.fork(1, timeout=60, max_attempts=1) as nested:
        if nested.is_clone:
            nested.commit_result(eval(expression))
        elif not nested.join_clones():
            return nested.get_member(1).failure_reason
    return nested.read_result(1).decode()
"""


@pytest.mark.parametrize(
    "expression, expected",
    [
        ("Path('journal').read_bytes() + os.pread(fd, 9, 0) + map_object()[:]", "oldoldold"),
        ("os.system('printf new >journal') or os.pread(fd, 9, 0)", None),
        ("os.system('printf new 1<>table') or ctypes.string_at(address, 3)", None),
        ("map_object().write(b'new') and inherited[:]", None),
    ],
    ids=["reads", "descriptor", "mapping", "shared-memory"],
)
def test_nested_clone_never_has_two_values_of_a_file(view, expression, expected):
    view.run_script("printf old | tee journal table")
    prefix = ["unshare", "-m", "sh", "-ec", 'mount -t tmpfs shm /dev/shm; exec "$@"', "sh"]
    with view.start_fork(setup=SHARED_MEMORY_SETUP + NESTED_SETUP, prefix=prefix) as fork:
        result = fork.evaluate(f"run_in_nested_clone({expression!r})")
    if result != (expected or "new"):
        assert expected is None and SECOND_COPY_MESSAGE in str(result), result


def test_nested_clone_writes_a_file_that_its_parent_has_unmapped(view):
    view.run_script("printf old | tee journal table")
    expression = "os.system('printf new >table') or Path('table').read_bytes()"
    with view.start_fork(setup=NESTED_SETUP) as fork:
        assert fork.evaluate("libc.munmap(ctypes.c_void_p(address), 3)") == 0
        assert fork.evaluate(f"run_in_nested_clone({expression!r})") == "new"


def test_items_read_a_wal_database_that_their_parent_has_open(view):
    script = """import flockfork, sqlite3
database = sqlite3.connect("genes.db")
database.executescript("PRAGMA journal_mode=wal; CREATE TABLE a(b); INSERT INTO a VALUES (7)")
def read_value(_):
    return sqlite3.connect("genes.db").execute("SELECT b FROM a").fetchone()[0]
print(*flockfork.map(read_value, range(2), clone_count=1, timeout=60))"""
    assert view.run_flockfork("run", "--", sys.executable, "-c", script).stdout == "7 7\n"
