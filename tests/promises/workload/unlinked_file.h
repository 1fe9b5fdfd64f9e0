// A read-only file without a name. No other host can reopen it, so Flockfork has to serve it.
#pragma once

#include <cstdint>
#include <span>

#include "recorder.h"

namespace flockfork::promises {

class UnlinkedFile {
 public:
  // Opens nothing if `size` is 0. Leaves the offset in the first third. Never closed.
  explicit UnlinkedFile(uint64_t size);

  // Reads from the offset to the end of file, and records a "file_read" event.
  void VerifyRemainder(const Recorder& recorder);

 private:
  uint64_t size_;
  uint64_t offset_;
  uint64_t seed_ = GetRandomValue();
  int fd_ = -1;
};

// Returns the descriptor of an unlinked file that holds `bytes`, at offset 0.
int CreateUnlinkedFile(std::span<const uint8_t> bytes);

}  // namespace flockfork::promises
