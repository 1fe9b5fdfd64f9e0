// capset(2) for clones. This library's syscall(2) applies it to their leader thread too.
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace flockfork {

[[gnu::visibility("default")]] int InterposeCapset(cap_user_header_t header,
                                                   cap_user_data_t sets) asm("capset");

int InterposeCapset(cap_user_header_t header, cap_user_data_t sets) {
  return static_cast<int>(syscall(SYS_capset, header, sets));
}

}  // namespace flockfork
