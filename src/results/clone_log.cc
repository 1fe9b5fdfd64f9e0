#include "results/clone_log.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>

#include "base/file_io.h"
#include "base/pipe.h"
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
  FF_ASSIGN_OR_RETURN(TemporaryFile file, directory.CreateFile());
  std::unique_ptr<CloneLog> log(
      new CloneLog(directory, std::move(fork_id), std::move(file), limit_bytes));
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  log->pipe_reader_ = std::move(pipe.read_end);
  log->pipe_writer_ = std::move(pipe.write_end);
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

absl::Status CloneLog::AssignAttempt(uint32_t clone_id, uint32_t attempt) {
  FF_RETURN_IF_ERROR(directory_.PublishFile(file_, fork_id_, GetLogFileName(clone_id, attempt)));
  thread_ = std::thread(&CloneLog::CopyUntilFinished, this);
  return absl::OkStatus();
}

void CloneLog::FinishLog() {
  if (!thread_.joinable()) return;
  eventfd_write(finish_event_.Get(), 1);
  thread_.join();
  CopyPendingOutput();
  KeepLastBytes(tail_, tail_limit_bytes_);
  const auto write_end = [this] {
    std::string text;
    if (const uint64_t omitted_bytes = output_bytes_ - head_bytes_ - tail_.size();
        omitted_bytes > 0) {
      text = absl::StrFormat("\n[flockfork: %d bytes omitted; %s]\n", omitted_bytes,
                             write_status_.ok() ? "raise max_log_mib to keep them"
                                                : "the host's disk could not store them");
    }
    return WriteAfterHead(text + tail_);
  };
  // A full disk must not stop the clone. The line that counts the loss is exempt from the limit.
  if (const absl::Status status = directory_.WriteWithinLimit(tail_.size(), write_end);
      !status.ok() && output_bytes_ > head_bytes_) {
    write_status_.Update(status);
    tail_.clear();
    write_end().IgnoreError();
  }
  if (!write_status_.ok()) {
    spdlog::warn("fork_id={} cannot write the clone's log: {}", fork_id_, write_status_.ToString());
  }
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

  output_bytes_ += output.size();
  std::string_view remainder = output;
  const std::string_view head = remainder.substr(0, head_limit_bytes_ - head_bytes_);
  if (write_status_.ok() && !head.empty()) {
    write_status_ = directory_.WriteWithinLimit(head.size(), [&] { return WriteAfterHead(head); });
  }
  if (write_status_.ok()) {
    head_bytes_ += head.size();
    remainder.remove_prefix(head.size());
  }
  tail_.append(remainder);
  if (tail_.size() > 2 * tail_limit_bytes_) KeepLastBytes(tail_, tail_limit_bytes_);
}

absl::Status CloneLog::WriteAfterHead(std::string_view text) const {
  return WriteFullyAt(file_.GetFd(), head_bytes_, std::as_bytes(std::span(text)));
}

absl::StatusOr<UniqueFd> OpenLog(const DataDirectory& directory, const std::string& fork_id,
                                 uint32_t clone_id, uint32_t attempt) {
  return directory.OpenFile(fork_id, GetLogFileName(clone_id, attempt));
}

}  // namespace flockfork
