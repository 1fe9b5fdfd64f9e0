/* A mapping of an overlay's lower file keeps its bytes and its size when the path is rewritten. */
#include <sys/mount.h>

#include "state.h"

enum { kSize = kMebibyte };
static char *rewritten_mapping, *truncated_mapping;
static unsigned expected_seed = 1;

static char* map_file(const char* path, char* address) {
  const int fd = open(path, O_RDONLY);
  address = mmap(address, kSize, PROT_READ, MAP_PRIVATE | (address != NULL ? MAP_FIXED : 0), fd, 0);
  EXPECT(address != MAP_FAILED && close(fd) == 0);
  return address;
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(has_pattern(rewritten_mapping, kSize, expected_seed));
  EXPECT(has_pattern(truncated_mapping, kSize, 3));
}

int main(void) {
  prepare_overlay_mount();
  write_pattern_file("lower/rewritten", kSize, 1);
  write_pattern_file("lower/truncated", kSize, 3);
  EXPECT(mount("overlay", "root", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work") == 0);
  rewritten_mapping = map_file("root/rewritten", NULL);
  truncated_mapping = map_file("root/truncated", NULL);
  write_pattern_file("root/rewritten", kSize, 2);
  wait_until_file_settles("root/rewritten");
  fork_and_verify(verify);

  map_file("root/rewritten", rewritten_mapping);
  expected_seed = 2;
  fork_and_verify(verify);

  EXPECT(truncate("root/truncated", 1) == 0);
  fork_and_verify(verify);
}
