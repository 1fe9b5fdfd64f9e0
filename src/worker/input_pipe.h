#pragma once

#include <string_view>

#include "base/pipe.h"

namespace flockfork {

// Returns a pipe that holds 1 MiB, if the limits of the user permit it.
absl::StatusOr<Pipe> CreateLargePipe();

// Passes normalized records to one open file of the program. Never blocks.
class InputPipe {
 public:
  // `text` must outlive the object.
  InputPipe(Pipe pipe, std::string_view text);

  int GetReadFd() const { return pipe_.read_end.Get(); }
  // Returns -1 once all text is written.
  int GetWriteFd() const { return pipe_.write_end.Get(); }

  // Writes as much text as the pipe accepts.
  absl::Status WriteText();

  // Returns whether the program has begun to read the last record. It may skip the rest of a record
  // whose header is all it needs.
  bool HasReachedLastRecord() const;

 private:
  Pipe pipe_;  // The read end stays open, so that unread bytes can be counted after the exit.
  std::string_view text_;
  size_t written_bytes_ = 0;
};

}  // namespace flockfork
