"""Loaded libraries on GlusterFS, which has another device number on each host."""

import signal

from file_views import run_view_pool
from storage.gluster_volume import run_gluster_volume
from storage.storage_network import StorageNetwork

HOSTS = ("host0", "host1")


def test_clone_starts_without_the_file_server_and_recognizes_its_library(run_pool):
    with (
        run_view_pool(run_pool, len(HOSTS)) as view,
        run_gluster_volume(StorageNetwork(view.pool), HOSTS) as volume,
    ):
        prefix = volume.format_prefix("host0")
        script = (
            f"cd {volume.mount_point}; echo 'int score;' | cc -shared -x c - -o libindex.so.1;"
            "ln -s libindex.so.1 libindex.so; cp libindex.so.1 copy"
        )
        view.run_program(*prefix, "sh", "-ec", script)
        setup = f"""
def get_score(name):
    return ctypes.c_int.in_dll(ctypes.CDLL("{volume.mount_point}/" + name), "score")
get_score("libindex.so.1").value = 7"""
        client = volume.processes["host1"]
        client.send_signal(signal.SIGSTOP)
        with view.start_fork(setup=setup, prefix=prefix) as fork:
            assert fork.evaluate("get_score('libindex.so.1').value") == 7
            client.send_signal(signal.SIGCONT)
            assert fork.evaluate("get_score('libindex.so').value") == 7
            assert fork.evaluate("get_score('copy').value") == 0
