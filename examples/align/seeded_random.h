#pragma once

#include <cstdint>

namespace flockfork::align {

// SplitMix64: the same sequence on every platform, and seedable per read at no cost.
class SeededRandom {
 public:
  // Different values of `stream` give unrelated sequences.
  explicit SeededRandom(uint64_t seed, uint64_t stream = 0) : state_(Mix(Mix(seed) + stream)) {}

  uint64_t GenerateBits() { return Mix(state_ += 0x9e3779b97f4a7c15); }

  // Returns a value in [0, bound).
  uint64_t GenerateBelow(uint64_t bound) {
    return static_cast<uint64_t>((__uint128_t{GenerateBits()} * bound) >> 64);
  }

 private:
  static uint64_t Mix(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  uint64_t state_;
};

}  // namespace flockfork::align
