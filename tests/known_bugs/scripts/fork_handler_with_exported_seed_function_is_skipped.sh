#!/bin/bash
# Defect: beside another thread, a library's pthread_atfork handler that reseeds its generator is skipped.
# Expected: new seeds, or a refusal.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >generator.c <<'C'
#include <pthread.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static unsigned state;

void seed_generator(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  state = getpid() ^ now.tv_nsec;
}

int start_worker(pthread_t* thread, void* (*function)(void*)) { return pthread_create(thread, NULL, function, NULL); }
unsigned draw_value(void) { return state = state * 1664525 + 1013904223; }
static void lock_generator(void) { pthread_mutex_lock(&mutex); }
static void unlock_generator(void) { pthread_mutex_unlock(&mutex); }

static void reseed_in_child(void) {
  seed_generator();
  unlock_generator();
}

__attribute__((constructor)) static void register_handlers(void) {
  pthread_atfork(lock_generator, unlock_generator, reseed_in_child);
}
C
cat >parent.py <<'PYTHON'
import ctypes, errno, flockfork, os, threading, time
generator = ctypes.CDLL("./libgenerator.so")
if not os.environ.get("CONTROL"):
    threading.Thread(target=time.sleep, args=[100], daemon=True).start()
try:
    with flockfork.fork(2, timeout=120) as cluster:
        if cluster.is_clone:
            cluster.commit_result(b"%d" % generator.draw_value())
        else:
            assert cluster.join_clones() == 2
            print("equal" if cluster.read_result(1) == cluster.read_result(2) else "distinct or refused")
except OSError as error:
    assert error.errno == errno.ENOTSUP
    print("distinct or refused")
PYTHON
gcc -O2 -shared -fPIC generator.c -o libgenerator.so || exit 2
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "values of the clones" "distinct or refused" "$actual"
exit "$exit_status"
