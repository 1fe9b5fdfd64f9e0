/* Futex operations that write their word wait for its page. */
#include <linux/futex.h>
#include <sys/syscall.h>

#include "state.h"

enum { kSize = 24 * kMebibyte, kWordCount = kSize / sizeof(int) };
static int* words;

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(syscall(SYS_futex, words, FUTEX_WAKE_OP_PRIVATE, 1, 1, &words[kWordCount / 2],
                 FUTEX_OP(FUTEX_OP_ADD, 1, FUTEX_OP_CMP_EQ, 0)) == 0);
  EXPECT(syscall(SYS_futex, &words[kWordCount / 4], FUTEX_TRYLOCK_PI_PRIVATE) == 0);
  EXPECT(words[kWordCount / 2] == 1 && words[kWordCount / 4] == gettid());
  EXPECT(syscall(SYS_futex, NULL, FUTEX_TRYLOCK_PI_PRIVATE) == -1 && errno == EFAULT);
}

int main(void) {
  words = memset(map_memory(kSize, MAP_PRIVATE, -1), 1, kSize);
  words[kWordCount / 2] = words[kWordCount / 4] = 0;
  fork_and_verify(verify);
}
