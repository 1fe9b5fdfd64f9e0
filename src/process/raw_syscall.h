// System calls for code that has no C library, or must not write the guest's errno.
#pragma once

#include <sys/syscall.h>

#include <cstdint>

namespace flockfork {

// Returns the result of system call `number`, which is a negative errno value on failure.
template <typename... Arguments>
inline int64_t InvokeSyscall(int64_t number, Arguments... arguments) {
  static_assert(sizeof...(arguments) <= 6);
  const uint64_t values[6] = {(uint64_t)arguments...};  // NOLINT(google-readability-casting)
  register uint64_t r10 asm("r10") = values[3];
  register uint64_t r8 asm("r8") = values[4];
  register uint64_t r9 asm("r9") = values[5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(values[0]), "S"(values[1]), "d"(values[2]), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}

[[noreturn]] inline void ExitProcess(int exit_code) {
  InvokeSyscall(SYS_exit_group, exit_code);
  __builtin_unreachable();
}

}  // namespace flockfork
