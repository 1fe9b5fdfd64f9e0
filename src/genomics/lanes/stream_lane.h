#pragma once

#include <absl/synchronization/mutex.h>

#include "base/unique_fd.h"
#include "genomics/lanes/lane_file.h"

namespace flockfork {

// A lane that is a pipe, a FIFO, a socket or standard input.
//
// One writer can feed both mates, and be blocked on any of their lanes. A reader whose stream
// has stalled therefore moves the bytes of all linked streams into temporary files.
class StreamLane : public LaneFile {
 public:
  StreamLane(std::string path, UniqueFd fd);

  // Call it before either stream is read.
  void LinkStream(StreamLane& other_stream);

  std::optional<uint64_t> GetSize() const override { return std::nullopt; }

  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer,
                                   const std::stop_token& stop_token) override;

  int GetFd() const { return fd_.Get(); }
  bool IsPipe() const;  // Or a socket.
  // Whether the writer has sent bytes that are unread, or has ended.
  bool IsReadable();
  // Moves available bytes into a temporary file, unless its disk is nearly full. Returns whether
  // the stream had any.
  bool TrySpoolBytes();

 private:
  absl::Status WaitForBytes(bool is_stalled);
  absl::Status SpoolAvailableBytes();
  bool HasEnded();

  // These return 0 if no byte is available.
  absl::StatusOr<size_t> ReadSpooledBytes(std::span<char> buffer)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::StatusOr<size_t> ReadAvailableBytes(std::span<char> buffer)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const UniqueFd fd_;
  std::vector<StreamLane*> linked_streams_;

  absl::Mutex mutex_;
  bool has_ended_ ABSL_GUARDED_BY(mutex_) = false;
  UniqueFd spool_fd_ ABSL_GUARDED_BY(mutex_);  // Valid while bytes that precede fd_'s are spooled.
  uint64_t spool_read_offset_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status spool_status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
