// What snapshot_test and its guest agree on.
#pragma once

#include <cstddef>
#include <cstdint>

namespace flockfork {

// The first half of this memory starts as ones, and the second half is never touched. The first
// byte is incremented after each capture.
inline constexpr uint64_t kTestGuestAddress = uint64_t{1} << 44;
inline constexpr size_t kTestGuestMemoryBytes = size_t{32} << 20;

// The byte beside a socket that makes the guest replace its query trampoline.
inline constexpr char kStartThreadInQuery = 1;

struct TestGuestReport {
  int32_t agent_result = 0;
  int32_t has_unread_bytes = 0;
};

}  // namespace flockfork
