/* Preloaded into an unmodified program, so that a test can inject a fault while tasks have produced
 * output and are not complete. At exit, each task's process creates a FIFO named after its
 * clone ID in EXIT_GATE_DIRECTORY, and waits until that directory is removed. Other kinds of entry
 * are private to a task whose files are collected. */
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#include "flockfork.h"

static const char* gate_directory;
static char* marker_path;

static void WaitAtGate(void) {
  if (mkfifo(marker_path, 0600) != 0 && errno != EEXIST && errno != ENOENT) abort();
  while (access(gate_directory, F_OK) == 0) usleep(20000);
}

static void InstallGate(uint32_t clone_id, void* context) {
  (void)context;
  if (asprintf(&marker_path, "%s/%u", gate_directory, clone_id) < 0) abort();
  if (atexit(WaitAtGate) != 0) abort();
}

__attribute__((constructor)) static void RegisterGate(void) {
  gate_directory = getenv("EXIT_GATE_DIRECTORY");
  if (gate_directory == NULL || ff_register_clone_hook(InstallGate, NULL) != 0) abort();
}
