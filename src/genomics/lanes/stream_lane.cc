#include "genomics/lanes/stream_lane.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/fd_wait.h"
#include "base/file_io.h"
#include "base/spool_file.h"

namespace flockfork {
namespace {

constexpr Duration kStallTimeout = 1s;
constexpr int kStopCheckIntervalMs = 50;
constexpr int kPipeCapacityBytes = 1 << 20;
// The job's other temporary files need space too.
constexpr uint64_t kSpoolReserveBytes = uint64_t{256} << 20;

}  // namespace

StreamLane::StreamLane(std::string path, UniqueFd fd)
    : LaneFile(std::move(path)), fd_(std::move(fd)) {
  fcntl(fd_.Get(), F_SETPIPE_SZ, kPipeCapacityBytes);  // A failure only costs context switches.
}

void StreamLane::LinkStream(StreamLane& other_stream) {
  linked_streams_.push_back(&other_stream);
  other_stream.linked_streams_.push_back(this);
}

absl::StatusOr<size_t> StreamLane::ReadBytes(std::span<char> buffer,
                                             const std::stop_token& stop_token) {
  const TimePoint stall_deadline = Clock::now() + kStallTimeout;
  while (!stop_token.stop_requested()) {
    {
      const absl::MutexLock lock(&mutex_);
      FF_ASSIGN_OR_RETURN(size_t byte_count, ReadSpooledBytes(buffer));
      if (byte_count > 0) return byte_count;
      FF_ASSIGN_OR_RETURN(byte_count, ReadAvailableBytes(buffer));
      if (byte_count > 0 || has_ended_) return byte_count;
    }
    FF_RETURN_IF_ERROR(WaitForBytes(/*is_stalled=*/Clock::now() >= stall_deadline));
  }
  return absl::CancelledError("reading was cancelled");
}

// Can return before a byte is available.
absl::Status StreamLane::WaitForBytes(bool is_stalled) {
  std::vector<pollfd> entries;
  for (StreamLane* const stream : linked_streams_) {
    entries.push_back({is_stalled && !stream->HasEnded() ? stream->fd_.Get() : -1, POLLIN});
  }
  entries.push_back({fd_.Get(), POLLIN});
  if (poll(entries.data(), entries.size(), kStopCheckIntervalMs) < 0 && errno != EINTR) {
    return MakeErrnoError("poll failed");
  }
  for (size_t index = 0; index < linked_streams_.size(); ++index) {
    if (entries[index].revents == 0) continue;
    FF_RETURN_IF_ERROR(AddContext(
        linked_streams_[index]->SpoolAvailableBytes(),
        absl::StrFormat("the stream has stalled, and the stream %s cannot be buffered in TMPDIR",
                        linked_streams_[index]->GetPath())));
  }
  return absl::OkStatus();
}

absl::Status StreamLane::SpoolAvailableBytes() {
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  const absl::MutexLock lock(&mutex_);
  // Bytes that were read and not spooled are lost, so the stream's own reader must fail too.
  const auto spool_bytes = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const size_t byte_count, ReadAvailableBytes(*buffer));
    if (byte_count == 0) return absl::OkStatus();
    if (!spool_fd_.IsValid()) {
      FF_ASSIGN_OR_RETURN(spool_fd_, CreateSpoolFile());
      spool_read_offset_ = 0;
    }
    return WriteToSpoolFile(spool_fd_.Get(), {buffer->data(), byte_count});
  };
  spool_status_.Update(spool_bytes());
  return spool_status_;
}

bool StreamLane::IsPipe() const {
  struct stat status {};
  return fstat(fd_.Get(), &status) == 0 && (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
}

bool StreamLane::IsReadable() {
  const absl::MutexLock lock(&mutex_);
  return has_ended_ || spool_fd_.IsValid() || WaitForFdEvents(fd_.Get(), POLLIN, Clock::now());
}

bool StreamLane::TrySpoolBytes() {
  if (HasEnded() || !WaitForFdEvents(fd_.Get(), POLLIN, Clock::now())) return false;
  const absl::StatusOr<UniqueFd> probe_fd = CreateSpoolFile();
  return probe_fd.ok() && CheckSpoolSpace(probe_fd->Get(), kSpoolReserveBytes).ok() &&
         SpoolAvailableBytes().ok();
}

bool StreamLane::HasEnded() {
  const absl::MutexLock lock(&mutex_);
  return has_ended_;
}

absl::StatusOr<size_t> StreamLane::ReadSpooledBytes(std::span<char> buffer) {
  FF_RETURN_IF_ERROR(AddContext(spool_status_, "the stream cannot be buffered in TMPDIR"));
  if (!spool_fd_.IsValid()) return 0;
  FF_ASSIGN_OR_RETURN(const size_t byte_count, ReadFullyAt(spool_fd_.Get(), spool_read_offset_,
                                                           std::as_writable_bytes(buffer)));
  spool_read_offset_ += byte_count;
  if (byte_count < buffer.size()) spool_fd_ = UniqueFd();
  return byte_count;
}

absl::StatusOr<size_t> StreamLane::ReadAvailableBytes(std::span<char> buffer) {
  // An inherited descriptor can be blocking, and a FIFO reads as empty before its first writer.
  if (has_ended_ || !WaitForFdEvents(fd_.Get(), POLLIN, Clock::now())) return 0;
  const ssize_t byte_count = read(fd_.Get(), buffer.data(), buffer.size());
  if (byte_count < 0 && errno != EAGAIN && errno != EINTR) return MakeErrnoError("read failed");
  has_ended_ = byte_count == 0;
  return std::max<ssize_t>(byte_count, 0);
}

}  // namespace flockfork
