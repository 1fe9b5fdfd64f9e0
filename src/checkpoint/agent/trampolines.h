#pragma once

#include "checkpoint/agent/agent_protocol.h"

// NOLINTBEGIN(*-identifier-naming): the symbols of trampolines.S.
extern "C" const char flockfork_syscall_trampoline[];
extern "C" const char flockfork_query_trampoline[];
extern "C" const char flockfork_query_trampoline_end[];
extern "C" const char flockfork_transfer_trampoline[];
extern "C" const char flockfork_transfer_trampoline_end[];
// NOLINTEND(*-identifier-naming)

namespace flockfork {

// Returns the addresses in the calling process.
inline agent_protocol::Trampolines GetTrampolines() {
  return {reinterpret_cast<uint64_t>(flockfork_syscall_trampoline),
          reinterpret_cast<uint64_t>(flockfork_query_trampoline),
          reinterpret_cast<uint64_t>(flockfork_query_trampoline_end)};
}

}  // namespace flockfork
