// Random values from the kernel's cryptographic generator.
#pragma once

#include <sys/random.h>

#include <type_traits>

#include "base/status.h"

namespace flockfork {

template <typename Value>
requires(std::is_trivially_copyable_v<Value> && sizeof(Value) <= 256) Value GenerateRandom() {
  Value value{};
  // getrandom(2) neither fails nor returns short for up to 256 bytes.
  FF_CHECK(getrandom(&value, sizeof value, 0) == sizeof value);
  return value;
}

}  // namespace flockfork
