#pragma once

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <array>
#include <span>
#include <string>

#include "base/file_io.h"
#include "base/unique_fd.h"

namespace flockfork {

// Copies the standard error of a task's process to the clone's log, and keeps its end.
class ProcessLog {
 public:
  // Reads once. Closes `pipe` at its end.
  void CopyText(UniqueFd& pipe) {
    std::array<char, kReadBytes> buffer{};
    const ssize_t byte_count = read(pipe.Get(), buffer.data(), buffer.size());
    if (byte_count <= 0) return pipe.Reset();
    WriteFully(STDERR_FILENO, std::as_bytes(std::span(buffer).first(byte_count))).IgnoreError();
    tail_.append(buffer.data(), byte_count);
    tail_ = Abbreviate(std::move(tail_), kTailBytes);
  }

  const std::string& GetTail() const { return tail_; }

  absl::Status MakeCrashError(const std::string& reason) const {
    std::string tail = Abbreviate(tail_, kCrashTailBytes);
    absl::StripTrailingAsciiWhitespace(&tail);
    return absl::UnknownError(
        absl::StrCat(reason, tail.empty() ? "" : "; its log ends with:\n", tail));
  }

 private:
  static constexpr size_t kReadBytes = 16 << 10;
  static constexpr size_t kTailBytes = 4096;      // Holds an aligner's summary.
  static constexpr size_t kCrashTailBytes = 900;  // ff_fail_task keeps 1,023 bytes.

  static std::string Abbreviate(std::string log, size_t tail_bytes) {
    if (log.size() > tail_bytes) log.replace(0, log.size() - tail_bytes, "...");
    return log;
  }

  std::string tail_;
};

}  // namespace flockfork
