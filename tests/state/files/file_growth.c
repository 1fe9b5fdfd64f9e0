/* A clone accesses bytes of a file that are not in its image. It must never read zeros.
 *
 * Usage: file_growth CASE. Prints the reason for which the clone has failed. */
#include "state.h"

enum { kSize = 16 * kPageSize, kHoleSize = 1024 * kMebibyte, kSharedSize = 32 * kMebibyte };
static char* const kBase = (char*)0x200000000000; /* NOLINT(performance-no-int-to-ptr) */

static void map_file(const char* path, size_t size, int protection, int flags) {
  const int fd = open(path, O_RDONLY);
  EXPECT(mmap(kBase, size, protection, flags | MAP_FIXED_NOREPLACE, fd, 0) == kBase);
  EXPECT(close(fd) == 0);
}

static void grow_mapping(size_t size) { EXPECT(mremap(kBase, size, size + kSize, 0) == kBase); }

/* Returns true in the clone, and false in the parent once the clone has ended. */
static bool fork_and_join(ff_member* clone) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) return true;
  EXPECT(ff_join_clones(cluster, -1) >= 0 && ff_get_member(cluster, 1, clone) == 0);
  return false;
}

static void continue_in_clone(void) {
  ff_member clone;
  if (fork_and_join(&clone)) return;
  puts(clone.failure_reason);
  exit(0);
}

/* Each of these returns the address to access, in a clone. */

static char* grow_in_clone(void) {
  map_file("input", kSize, PROT_READ, MAP_PRIVATE);
  continue_in_clone();
  grow_mapping(kSize);
  return kBase + kSize;
}

static char* grow_before_nested_fork(void) {
  char* address = grow_in_clone();
  ff_member clone;
  /* The first clone reports that its own clone has failed by failing in the same way. */
  EXPECT(fork_and_join(&clone) || strstr(clone.failure_reason, "extended a file mapping") != NULL);
  return address;
}

static char* grow_scratch_mapping(void) {
  map_file("input", kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE);
  EXPECT(ff_mark_scratch(kBase, kSize) == 0);
  continue_in_clone();
  EXPECT(is_zero(kBase, kSize));
  grow_mapping(kSize);
  return kBase + kSize;
}

static char* unprotect_past_end(void) {
  map_file("input", (size_t)3 * kSize, PROT_READ, MAP_PRIVATE);
  continue_in_clone();
  EXPECT(mprotect(kBase, (size_t)3 * kSize, PROT_READ) == 0);
  return kBase + (size_t)2 * kSize;
}

static char* regrow_shared_memory(void) {
  const size_t size = kHoleSize + kSharedSize;
  EXPECT(mmap(kBase, size, PROT_READ | PROT_WRITE,
              MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) == kBase);
  fill_pattern(kBase + kHoleSize, kSharedSize, 1);
  continue_in_clone();
  EXPECT(munmap(kBase + kHoleSize, kSharedSize) == 0);
  EXPECT(mremap(kBase, kHoleSize, size, 0) == kBase);
  return kBase + kHoleSize + kSharedSize / 2;
}

static char* prepare_case(const char* name) {
  if (strcmp(name, "clone") == 0) return grow_in_clone();
  if (strcmp(name, "nested_fork") == 0) return grow_before_nested_fork();
  if (strcmp(name, "scratch") == 0) return grow_scratch_mapping();
  if (strcmp(name, "past_end") == 0) return unprotect_past_end();
  EXPECT(strcmp(name, "sparse_shared_memory") == 0);
  return regrow_shared_memory();
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  write_pattern_file("input", (size_t)2 * kSize, 1);
  return *(volatile char*)prepare_case(arguments[1]);
}
