/* Times the mounts of one task's file view. See journal/file-view.md.
 * Usage, as root: time_overlays LAYER_DIRECTORY OVERLAY_COUNT BIND_COUNT EXTRA_OPTIONS */
#define _GNU_SOURCE
#include <err.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kRepeatCount = 200 };

static double ReadMilliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int argc, char** argv) {
  if (argc != 5 || unshare(CLONE_NEWNS) != 0 || mount(0, "/", 0, MS_REC | MS_PRIVATE, 0) != 0 ||
      chdir(argv[1]) != 0 || mkdir("root", 0700) != 0) {
    err(2, "usage: time_overlays LAYER_DIRECTORY OVERLAY_COUNT BIND_COUNT EXTRA_OPTIONS");
  }
  double mount_ms = 0;
  double unmount_ms = 0;
  for (int run = 0; run < kRepeatCount; ++run) {
    const double start_ms = ReadMilliseconds();
    for (int index = 0; index < atoi(argv[2]); ++index) {
      char upper[32], work[32], options[256];
      snprintf(upper, sizeof upper, "upper%d.%d", run, index);
      snprintf(work, sizeof work, "work%d.%d", run, index);
      snprintf(options, sizeof options, "lowerdir=/usr,upperdir=%s,workdir=%s,%s", upper, work,
               argv[4]);
      if (mkdir(upper, 0755) != 0 || mkdir(work, 0700) != 0 ||
          mount("overlay", "root", "overlay", 0, options) != 0) {
        err(1, "mounting an overlay");
      }
    }
    for (int index = 0; index < atoi(argv[3]); ++index) {
      if (mount("root/lib", "root/lib", 0, MS_BIND, 0) != 0) err(1, "binding a directory");
    }
    const double middle_ms = ReadMilliseconds();
    while (umount2("root", MNT_DETACH) == 0) continue;
    mount_ms += middle_ms - start_ms;
    unmount_ms += ReadMilliseconds() - middle_ms;
  }
  printf("mount_ms=%.2f unmount_ms=%.2f\n", mount_ms / kRepeatCount, unmount_ms / kRepeatCount);
}
