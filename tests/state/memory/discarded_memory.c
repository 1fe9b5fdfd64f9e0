/* Advice and ff_discard_memory act in a clone as in its parent, whatever memory stands in there. */
#include <sys/syscall.h>

#include "state.h"

enum { kAdviceGuardInstall = 102, kAdviceGuardRemove = 103 }; /* From Linux 6.13 on. */
enum { kLargeSize = 24 * kMebibyte, kSmallSize = 4 * kPageSize };
static char *file_mapping, *buffers[2], *wiped_page, *code_page;

static void verify_wiped_page(void) { EXPECT(is_zero(wiped_page, kPageSize)); }

static void verify_attributes(void) {
  EXPECT(ff_discard_memory(wiped_page, kPageSize) == 0);
  wiped_page[0] = 1;
  EXPECT(run_in_child(verify_wiped_page) == 0);
  EXPECT(ff_discard_memory(code_page, kPageSize) == 0);
  code_page[0] = (char)0xc3; /* ret */
  void (*function)(void) = NULL;
  memcpy(&function, &code_page, sizeof function);
  function();
}

static void verify_buffer(char* buffer, size_t size) {
  EXPECT(syscall(SYS_madvise, buffer, kPageSize, kAdviceGuardInstall) != 0 ||
         (madvise(buffer, kPageSize, kAdviceGuardRemove) == 0 && is_zero(buffer, kPageSize)));
  EXPECT(madvise(buffer, kPageSize, kAdviceGuardInstall) != 0 ||
         (madvise(buffer, kPageSize, kAdviceGuardRemove) == 0 && is_zero(buffer, kPageSize)));
  EXPECT(ff_discard_memory(buffer + kPageSize, kPageSize) == 0);
  buffer = mremap(buffer, size, 2 * size, MREMAP_MAYMOVE);
  EXPECT(buffer != MAP_FAILED && is_zero(buffer + kPageSize, kPageSize) && buffer[size - 1] == 1);
}

static void verify(bool is_clone) {
  (void)is_clone;
  file_mapping[0] = 0;
  EXPECT(madvise(file_mapping, kPageSize, MADV_FREE) == -1 && errno == EINVAL);
  EXPECT(file_mapping[0] == 0);
  EXPECT(ff_discard_memory(file_mapping, kSmallSize) == 0 && is_zero(file_mapping, kSmallSize));
  verify_buffer(buffers[0], kSmallSize);
  verify_buffer(buffers[1], kLargeSize);
  verify_attributes();
}

int main(void) {
  write_pattern_file("input", kLargeSize, 1);
  const int fd = open("input", O_RDONLY);
  file_mapping = map_memory(kLargeSize, MAP_PRIVATE, fd);
  buffers[0] = memset(map_memory(kSmallSize, MAP_PRIVATE, -1), 1, kSmallSize);
  buffers[1] = memset(map_memory(kLargeSize, MAP_PRIVATE, -1), 1, kLargeSize);
  wiped_page = map_memory(kPageSize, MAP_PRIVATE, -1);
  code_page = map_memory(kPageSize, MAP_PRIVATE, -1);
  EXPECT(close(fd) == 0 && madvise(wiped_page, kPageSize, MADV_WIPEONFORK) == 0);
  EXPECT(mprotect(code_page, kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC) == 0);
  fork_and_verify(verify);
}
