// Compares two ways for a process to map a host's image: fork(2) from a holder of anonymous memory,
// and a private mapping of a tmpfs file. See journal/host-images.md.
//
// Usage, as root: image_mapping SIZE_MIB
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPageSize = 4096, kBlockSize = 2 << 20, kAdviceCollapse = 25 };

static char* const kView = (char*)0x100000000000;
static char* const kGuest = (char*)0x200000000000;
static size_t size_bytes;
static int userfaultfd;
static double start_ms;

static double get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e3 + (double)now.tv_nsec / 1e6;
}

// Prints the time since the last call, the error if `result` is negative, and the huge mappings.
static void print_step(const char* name, long result) {
  printf("%-44s %8.1f ms  %s", name, get_time_ms() - start_ms, result < 0 ? strerror(errno) : "ok");
  FILE* file = fopen("/proc/self/smaps_rollup", "r");
  for (char line[128]; fgets(line, sizeof line, file) != NULL;) {
    if (strstr(line, "ShmemPmd") != NULL || strstr(line, "AnonHuge") != NULL) {
      printf("  %.5s huge: %ld MiB", line, strtol(strchr(line, ':') + 1, NULL, 10) >> 10);
    }
  }
  fclose(file);
  puts("");
  fflush(stdout);
  start_ms = get_time_ms();
}

static int map_cached_pages(uint64_t address, uint64_t length) {
  struct uffdio_continue request = {.range = {address, length}};
  return ioctl(userfaultfd, UFFDIO_CONTINUE, &request);
}

static void* answer_faults(void* unused) {
  for (struct uffd_msg message; read(userfaultfd, &message, sizeof message) > 0;) {
    map_cached_pages(message.arg.pagefault.address / kBlockSize * kBlockSize, kBlockSize);
  }
  return unused;
}

// minimap2 writes to about one page in 14 as it frees its index.
static void write_scattered_pages(void) {
  for (size_t offset = 0; offset < size_bytes; offset += 14UL * kPageSize) kGuest[offset] = 2;
}

static void measure_holder(void) {
  (void)mmap(kGuest, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED,
             -1, 0);
  madvise(kGuest, size_bytes, MADV_HUGEPAGE);
  memset(kGuest, 1, size_bytes);
  print_step("holder: fill", 0);
  if (fork() == 0) {
    print_step("holder: fork", 0);
    write_scattered_pages();
    print_step("holder: scattered writes", 0);
    _exit(0);
  }
  wait(NULL);
  munmap(kGuest, size_bytes);
  start_ms = get_time_ms();
}

static void measure_file(void) {
  const int context = fsopen("tmpfs", 0);
  fsconfig(context, FSCONFIG_SET_STRING, "huge", "advise", 0);
  fsconfig(context, FSCONFIG_CMD_CREATE, NULL, NULL, 0);
  const int file = openat(fsmount(context, 0, 0), "image", O_CREAT | O_RDWR, 0);
  print_step("file: create", ftruncate(file, 1L << 48));
  (void)mmap(kView, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0);
  madvise(kView, size_bytes, MADV_HUGEPAGE);
  memset(kView, 1, size_bytes);
  print_step("file: fill", munmap(kView, size_bytes));
  (void)mmap(kGuest, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0);
  print_step("file: MADV_POPULATE_READ", madvise(kGuest, size_bytes, MADV_POPULATE_READ));

  userfaultfd = (int)syscall(SYS_userfaultfd, 0);
  ioctl(userfaultfd, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API});
  struct uffdio_register request = {
      .range = {(uint64_t)kGuest, size_bytes},
      .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR};
  print_step("file: register MISSING and MINOR", ioctl(userfaultfd, UFFDIO_REGISTER, &request));
  pthread_t thread = 0;
  pthread_create(&thread, NULL, answer_faults, NULL);
  print_step("file: MADV_FREE", madvise(kGuest, kPageSize, MADV_FREE));
  print_step("file: MADV_WIPEONFORK", madvise(kGuest, kPageSize, MADV_WIPEONFORK));
  write_scattered_pages();
  print_step("file: scattered writes", 0);
  print_step("file: collapse a written block", madvise(kGuest, kBlockSize, kAdviceCollapse));
  print_step("file: MADV_DONTNEED", madvise(kGuest, size_bytes, MADV_DONTNEED));
  print_step("file: UFFDIO_CONTINUE", map_cached_pages((uint64_t)kGuest, size_bytes));
  int result = 0;
  for (size_t offset = 0; offset < size_bytes; offset += kBlockSize) {
    result |= madvise(kGuest + offset, kBlockSize, kAdviceCollapse);
  }
  print_step("file: collapse each block", result);
  print_step("file: discard two blocks", madvise(kGuest, 2UL * kBlockSize, MADV_DONTNEED));
  print_step("file: collapse a discarded block", madvise(kGuest, kBlockSize, kAdviceCollapse));
  request.mode |= UFFDIO_REGISTER_MODE_WP;
  print_step("file: register WP too", ioctl(userfaultfd, UFFDIO_REGISTER, &request));
  print_step("file: collapse with WP", madvise(kGuest + kBlockSize, kBlockSize, kAdviceCollapse));
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  size_bytes = strtoul(arguments[1], NULL, 10) << 20;
  start_ms = get_time_ms();
  measure_holder();
  measure_file();
  return 0;
}
