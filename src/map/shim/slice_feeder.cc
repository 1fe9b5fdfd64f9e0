#include "map/shim/slice_feeder.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/file_io.h"
#include "base/time.h"
#include "map/shim/descriptors.h"
#include "map/shim/shim_thread.h"

namespace flockfork {
namespace {

using map_protocol::Operation;

constexpr int kPipeBytes = 1 << 20;  // The default of fs.pipe-max-size.
constexpr Duration kMinSlicePollInterval = 10ms;
constexpr Duration kMaxSlicePollInterval = 200ms;
constexpr Duration kProgressInterval = 1s;
constexpr int kDrainPollIntervalMs = 2;

// Returns Cancelled if the program has closed the pipe, as it may after detecting the format.
absl::Status WriteToProgram(int write_fd, std::string_view text) {
  const bool is_written = WriteFully(write_fd, std::as_bytes(std::span(text))).ok();
  return is_written ? absl::OkStatus() : absl::CancelledError();
}

// Waits until the program has begun to read the last `record_bytes` of the pipe. Returns Cancelled
// if it closes the pipe before. It may skip the rest of a record whose header is all it needs.
absl::Status WaitUntilRecordIsReached(int write_fd, size_t record_bytes) {
  pollfd entry{.fd = write_fd};
  int unread_bytes = 0;
  while (ioctl(write_fd, FIONREAD, &unread_bytes) == 0 && unread_bytes > 0 &&
         std::cmp_greater_equal(unread_bytes, record_bytes)) {
    if (poll(&entry, 1, kDrainPollIntervalMs) > 0) return absl::CancelledError();
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<UniqueFd> SliceFeeder::OpenSlice(uint32_t input_index) {
  const GuestMutexLock lock(&mutex_);
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  fcntl(pipe.write_end.Get(), F_SETPIPE_SZ, kPipeBytes);  // A smaller pipe is only slower.
  const int write_fd = *write_fds_.insert(pipe.write_end.Release()).first;
  StartShimThread([this, input_index, write_fd] {
    const absl::Status status = FeedSlice(input_index, write_fd);
    if (!status.ok() && !absl::IsCancelled(status)) map_protocol::PrintErrorAndExit(status);
    const GuestMutexLock thread_lock(&mutex_);
    write_fds_.erase(write_fd);
    close(write_fd);
  });
  return std::move(pipe.read_end);
}

absl::Status SliceFeeder::RequestRemoval(Operation operation, uint64_t value,
                                         const std::string& path) {
  if (!sample_.empty()) return absl::OkStatus();  // The job's own clones repeat the request.
  map_protocol::Request request{.operation = operation, .value = value};
  request.SetText(path);
  return channel_.CallCommand(request).status();
}

void SliceFeeder::ReportFailureAndExit(const absl::Status& error) {
  map_protocol::Request request{.operation = Operation::kReportFailure};
  request.SetText(std::string(error.message()));
  if (sample_.empty()) channel_.CallCommand(request).IgnoreError();
  map_protocol::PrintErrorAndExit(error);
}

void SliceFeeder::CloseWriteEndsInChild() {
  for (const int write_fd : std::exchange(write_fds_, {})) close(write_fd);
  mutex_.Unlock();
}

absl::StatusOr<Slice> SliceFeeder::FetchSlice(uint32_t input_index) {
  Slice slice;
  const TimePoint start_time = Clock::now();
  while (true) {
    FF_ASSIGN_OR_RETURN(
        const size_t byte_count,
        channel_.CallCommand({.operation = Operation::kGetSlice, .input_index = input_index},
                             {reinterpret_cast<char*>(&slice), sizeof slice}));
    if (byte_count == sizeof slice) return slice;
    std::this_thread::sleep_for(
        std::clamp((Clock::now() - start_time) / 4, kMinSlicePollInterval, kMaxSlicePollInterval));
  }
}

// Reads the file directly if this host sees the very file that was sliced, else from the parent.
RawReader SliceFeeder::CreateRawReader(uint32_t input_index, const Slice& slice,
                                       uint64_t& streamed_bytes) {
  if (!config_.options.always_stream_input) {
    absl::StatusOr<InputFile> file = InputFile::Open(config_.inputs[input_index].absolute_path);
    if (file.ok() && file->GetVersion() == slice.file_version) {
      return std::bind_front(&InputFile::ReadAt, std::make_shared<InputFile>(*std::move(file)));
    }
  }
  return [this, input_index, &streamed_bytes](uint64_t offset, std::span<char> buffer) {
    const absl::StatusOr<size_t> byte_count =
        channel_.CallCommand({.operation = Operation::kReadInput,
                              .input_index = input_index,
                              .value = offset,
                              .byte_count = buffer.size()},
                             buffer);
    streamed_bytes += byte_count.value_or(0);
    return byte_count;
  };
}

absl::Status SliceFeeder::FeedSlice(uint32_t input_index, int write_fd) {
  if (!sample_.empty()) return WriteToProgram(write_fd, sample_[input_index]);
  FF_ASSIGN_OR_RETURN(const Slice slice, FetchSlice(input_index));
  if (slice.record_count == 0 && clone_id_ != 1) _exit(EXIT_SUCCESS);

  uint64_t streamed_bytes = 0;
  TimePoint report_time = Clock::now() + kProgressInterval;
  const auto write_text = [&](std::string_view text, uint64_t record_count) -> absl::Status {
    const bool is_last = record_count == slice.record_count;
    if (!is_last && Clock::now() < report_time) return WriteToProgram(write_fd, text);
    // The report precedes the last line end, so it reaches the command before the clone exits. A
    // program need not wait for the end of its second mate file.
    const size_t split_index = std::max<size_t>(text.size(), 1) - 1;
    FF_RETURN_IF_ERROR(WriteToProgram(write_fd, text.substr(0, split_index)));
    // The pipe can hold thousands of records that a program with a read limit never reads.
    if (is_last) FF_RETURN_IF_ERROR(WaitUntilRecordIsReached(write_fd, split_index));
    FF_RETURN_IF_ERROR(channel_
                           .CallCommand({.operation = Operation::kReportProgress,
                                         .input_index = input_index,
                                         .value = record_count,
                                         .byte_count = streamed_bytes})
                           .status());
    report_time = Clock::now() + kProgressInterval;
    return WriteToProgram(write_fd, text.substr(split_index));
  };
  return ReadSlice(config_.inputs[input_index].argument,
                   CreateRawReader(input_index, slice, streamed_bytes), slice, write_text);
}

}  // namespace flockfork
