#include "results/clone_log.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>

#include "base/file_io.h"
#include "base/status.h"

namespace flockfork {
namespace {

// The tail stays in memory until the clone ends.
constexpr uint64_t kMaxTailBytes = 256 << 10;

std::string GetLogFileName(uint32_t clone_id, uint32_t attempt) {
  return absl::StrCat("log-", clone_id, "-", attempt);
}

void KeepLastBytes(std::string& text, size_t size_bytes) {
  text.erase(0, text.size() - std::min(text.size(), size_bytes));
}

}  // namespace

absl::StatusOr<std::unique_ptr<CloneLog>> CloneLog::Create(const DataDirectory& directory,
                                                           std::string fork_id,
                                                           uint64_t limit_bytes) {
  FF_ASSIGN_OR_RETURN(TemporaryFile file, directory.CreateFile(/*size_bytes=*/0));
  std::unique_ptr<CloneLog> log(
      new CloneLog(directory, std::move(fork_id), std::move(file), limit_bytes));
  std::array<int, 2> fds{};
  if (pipe2(fds.data(), O_CLOEXEC) != 0) return MakeErrnoError("pipe2 for the log failed");
  log->pipe_reader_.Reset(fds[0]);
  log->pipe_writer_.Reset(fds[1]);
  log->finish_event_.Reset(eventfd(0, EFD_CLOEXEC));
  if (!log->finish_event_.IsValid()) return MakeErrnoError("eventfd for the log failed");
  return log;
}

CloneLog::CloneLog(const DataDirectory& directory, std::string fork_id, TemporaryFile file,
                   uint64_t limit_bytes)
    : directory_(directory),
      fork_id_(std::move(fork_id)),
      file_(std::move(file)),
      tail_limit_bytes_(std::min(limit_bytes / 2, kMaxTailBytes)),
      head_limit_bytes_(limit_bytes - tail_limit_bytes_) {}

absl::Status CloneLog::Assign(uint32_t clone_id, uint32_t attempt) {
  FF_RETURN_IF_ERROR(directory_.PublishFile(file_, fork_id_, GetLogFileName(clone_id, attempt)));
  thread_ = std::thread(&CloneLog::CopyUntilFinished, this);
  return absl::OkStatus();
}

void CloneLog::Finish() {
  if (!thread_.joinable()) return;
  eventfd_write(finish_event_.Get(), 1);
  thread_.join();
  CopyPendingOutput();
  KeepLastBytes(tail_, tail_limit_bytes_);
  if (output_bytes_ > head_limit_bytes_ + tail_.size()) {
    AppendToFile(
        absl::StrFormat("\n[flockfork: %d bytes omitted; raise max_log_mib to keep them]\n",
                        output_bytes_ - head_limit_bytes_ - tail_.size()));
  }
  AppendToFile(tail_);
}

void CloneLog::CopyUntilFinished() {
  std::array<pollfd, 2> events{{{.fd = pipe_reader_.Get(), .events = POLLIN},
                                {.fd = finish_event_.Get(), .events = POLLIN}}};
  while (true) {
    poll(events.data(), events.size(), -1);
    if (events[1].revents != 0) return;
    CopyPendingOutput();
  }
}

void CloneLog::CopyPendingOutput() {
  int pending_bytes = 0;
  ioctl(pipe_reader_.Get(), FIONREAD, &pending_bytes);
  std::string output(pending_bytes, '\0');
  output.resize(std::max<ssize_t>(read(pipe_reader_.Get(), output.data(), output.size()), 0));

  const size_t head_bytes =
      std::min(output.size(), head_limit_bytes_ - std::min(head_limit_bytes_, output_bytes_));
  output_bytes_ += output.size();
  AppendToFile(std::string_view(output).substr(0, head_bytes));
  tail_.append(output, head_bytes);
  if (tail_.size() > 2 * tail_limit_bytes_) KeepLastBytes(tail_, tail_limit_bytes_);
}

// A full disk must not stop the clone, so only the daemon's log reports the loss.
void CloneLog::AppendToFile(std::string_view text) {
  const absl::Status status = WriteFully(file_.GetFd(), std::as_bytes(std::span(text)));
  if (!status.ok() && !std::exchange(has_write_failed_, true)) {
    spdlog::warn("fork_id={} the clone's log is incomplete: {}", fork_id_, status.ToString());
  }
}

absl::StatusOr<UniqueFd> OpenLog(const DataDirectory& directory, const std::string& fork_id,
                                 uint32_t clone_id, uint32_t attempt) {
  return directory.OpenFile(fork_id, GetLogFileName(clone_id, attempt));
}

}  // namespace flockfork
