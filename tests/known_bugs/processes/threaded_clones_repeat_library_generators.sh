#!/bin/bash
# Defect: # a parent with a second thread forks three clones, which draw equal bytes from generators that are
# safe after fork(2).
# Expected: each generator gives three distinct values, or the fork is refused and names the generator.
# CONTROL=1 starts no second thread.
. "$(dirname "$0")/../setup.sh" --hosts 4
cat >parent.py <<'PYTHON'
import ctypes, flockfork, os, threading

bsd, gcrypt, sodium = map(ctypes.CDLL, ["libbsd.so.0", "libgcrypt.so.20", "libsodium.so.23"])
gcrypt.gcry_check_version(None)
sodium.sodium_init()
generators = {
    "arc4random_buf": bsd.arc4random_buf,
    "gcry_create_nonce": gcrypt.gcry_create_nonce,
    "gcry_randomize": lambda buffer, size: gcrypt.gcry_randomize(buffer, size, 1),
    "randombytes_buf": sodium.randombytes_buf,
}

def draw_tokens():
    buffer = ctypes.create_string_buffer(16)
    return [(generate(buffer, ctypes.c_size_t(16)), buffer.raw.hex())[1] for generate in generators.values()]

draw_tokens()
if not os.environ.get("CONTROL"):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
try:
    with flockfork.fork(3, timeout=60) as cluster:
        if cluster.is_clone:
            cluster.commit_result(" ".join(draw_tokens()).encode())
    columns = zip(*(cluster.read_result(clone_id).split() for clone_id in cluster.clone_ids))
    print(*(name for name, tokens in zip(generators, columns) if len(set(tokens)) < 3))
except flockfork.UnsupportedStateError as error:
    if "random" not in str(error):
        raise
PYTHON
actual=$(timeout 100 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "generators that repeat" "" "$actual"
exit "$exit_status"
