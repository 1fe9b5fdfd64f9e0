/* Shared memory that is too large to be fetched before the clone starts is still shared memory. */
#include <sys/syscall.h>

#include "state.h"

/* Far enough apart that a fault in one part prefetches nothing of the next. */
enum { kPartSize = 8 * kMebibyte, kCheckedSize = 16 * kPageSize };
enum { kWritten, kDiscarded, kRemoved, kContended, kProtected, kNested, kAliased, kPartCount };
static char* memory;

static char* get_part(size_t index) { return memory + index * kPartSize; }
static bool is_intact(size_t index) { return has_pattern(get_part(index), kCheckedSize, index); }

static void write_unfetched_parts(void) {
  EXPECT(mprotect(get_part(kProtected), kPartSize, PROT_READ | PROT_WRITE) == 0);
  fill_pattern(get_part(kProtected), kCheckedSize, 20);
  fill_pattern(get_part(kWritten), kCheckedSize, 21);
}

static void verify_contended_part(void) {
  EXPECT(has_pattern(get_part(kContended), kPartSize, kContended));
}

static void verify_nested_clone(bool is_clone) {
  (void)is_clone;
  EXPECT(is_intact(kNested) && has_pattern(get_part(kWritten), kCheckedSize, 21));
}

static void verify(void) {
  EXPECT(run_in_child(write_unfetched_parts) == 0);
  EXPECT(has_pattern(get_part(kProtected), kCheckedSize, 20));
  EXPECT(madvise(memory, (size_t)2 * kPartSize, MADV_DONTNEED) == 0);
  EXPECT(has_pattern(get_part(kWritten), kCheckedSize, 21) && is_intact(kDiscarded));
  EXPECT(syscall(SYS_madvise, get_part(kRemoved), kPartSize, MADV_REMOVE) == -1 && errno == EPERM);
  char* removed_part = get_part(kRemoved) + kCheckedSize;
  EXPECT(removed_part[0] != 0 && madvise(removed_part, kPartSize - kCheckedSize, MADV_REMOVE) == 0);
  EXPECT(is_intact(kRemoved) && is_zero(removed_part, kPartSize - kCheckedSize));

  const pid_t pid = fork();
  verify_contended_part();
  if (pid == 0) _exit(0);
  int status = 0;
  EXPECT(waitpid(pid, &status, 0) == pid && status == 0);
  fork_and_verify(verify_nested_clone);
}

/* The kernel does not report such an alias, so a fault in it must fail the attempt. */
static void read_through_alias(void) {
  const char* alias = mremap(get_part(kAliased), 0, kPartSize, MREMAP_MAYMOVE);
  EXPECT(alias != MAP_FAILED);
  puts(has_pattern(alias, kPartSize, kAliased) ? "intact" : "corrupt");
}

int main(void) {
  memory = map_memory((size_t)kPartCount * kPartSize, MAP_SHARED, -1);
  for (size_t index = 0; index < kPartCount; ++index) {
    fill_pattern(get_part(index), kPartSize, index);
  }
  EXPECT(mprotect(get_part(kProtected), kPartSize, PROT_READ) == 0);

  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    verify();
    return 0;
  }
  expect_clones_succeed(cluster);
  if (fork_clones(1, &cluster) > 0) {
    read_through_alias();
    return 0;
  }
  puts(ff_get_fork_id(cluster));
  EXPECT(ff_join_clones(cluster, -1) >= 0);
}
