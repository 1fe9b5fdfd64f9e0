#include "results/clone_log.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>
#include <set>

#include "base/file_io.h"
#include "base/pipe.h"
#include "base/status.h"
#include "base/time.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxTailBytes = 256 << 10;
// A crash of the daemon loses this much of the tail.
constexpr Duration kTailWriteInterval = 1s;

struct OpenLogs {
  absl::Mutex mutex;
  std::set<CloneLog*> logs ABSL_GUARDED_BY(mutex);
};

OpenLogs& GetOpenLogs() {
  static OpenLogs open_logs;
  return open_logs;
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
  OpenLogs& open_logs = GetOpenLogs();
  const absl::MutexLock logs_lock(&open_logs.mutex);
  open_logs.logs.insert(this);
  const absl::MutexLock lock(&thread_mutex_);
  thread_ = std::thread(&CloneLog::CopyUntilFinished, this);
  return absl::OkStatus();
}

CloneLog::~CloneLog() {
  FinishLog();
  OpenLogs& open_logs = GetOpenLogs();
  const absl::MutexLock lock(&open_logs.mutex);
  open_logs.logs.erase(this);
}

void CloneLog::FinishAllLogs() {
  OpenLogs& open_logs = GetOpenLogs();
  const absl::MutexLock lock(&open_logs.mutex);
  for (CloneLog* log : open_logs.logs) log->FinishLog();
}

void CloneLog::FinishLog(std::string_view last_line) {
  const absl::MutexLock lock(&thread_mutex_);
  if (!thread_.joinable()) return;
  eventfd_write(finish_event_.Get(), 1);
  thread_.join();
  CopyPendingOutput();
  AppendOutput(last_line);
  WriteTail();
  if (output_bytes_ > 0) {
    if (fsync(file_.GetFd()) != 0) write_status_.Update(MakeErrnoError("fsync failed"));
    write_status_.Update(directory_.SyncNames(fork_id_));
  }
  if (!write_status_.ok()) {
    spdlog::warn("fork_id={} cannot write the clone's log: {}", fork_id_, write_status_.ToString());
  }
}

void CloneLog::WriteTail() {
  if (output_bytes_ == head_bytes_) return;
  KeepLastBytes(tail_, tail_limit_bytes_);
  const auto write_end = [this] {
    std::string text;
    if (const uint64_t omitted_bytes = output_bytes_ - head_bytes_ - tail_.size();
        omitted_bytes > 0) {
      text = absl::StrFormat("\n[flockfork: %d bytes omitted; %s]\n", omitted_bytes,
                             write_status_.ok() ? "raise max_log_mib to keep them"
                                                : "the host's disk could not store them");
    }
    text += tail_;
    FF_RETURN_IF_ERROR(WriteAfterHead(text));
    const bool is_truncated =
        ftruncate(file_.GetFd(), static_cast<off_t>(head_bytes_ + text.size())) == 0;
    return is_truncated ? absl::OkStatus() : MakeErrnoError("ftruncate failed");
  };
  // A full disk must not stop the clone. The line that counts the loss is exempt from the limit.
  if (const absl::Status status = directory_.WriteWithinLimit(tail_.size(), write_end);
      !status.ok()) {
    write_status_.Update(status);
    tail_.clear();
    write_end().IgnoreError();
  }
}

void CloneLog::CopyUntilFinished() {
  std::array<pollfd, 2> events{{{.fd = pipe_reader_.Get(), .events = POLLIN},
                                {.fd = finish_event_.Get(), .events = POLLIN}}};
  uint64_t stored_bytes = 0;  // Of the output, as of the last WriteTail.
  TimePoint write_time;
  const auto has_new_tail = [&] { return output_bytes_ > std::max(head_bytes_, stored_bytes); };
  while (true) {
    poll(events.data(), events.size(),
         has_new_tail() ? static_cast<int>(kTailWriteInterval / 1ms) : -1);
    if (events[1].revents != 0) return;
    CopyPendingOutput();
    if (has_new_tail() && Clock::now() >= write_time) {
      WriteTail();
      stored_bytes = output_bytes_;
      write_time = Clock::now() + kTailWriteInterval;
    }
  }
}

void CloneLog::CopyPendingOutput() {
  int pending_bytes = 0;
  ioctl(pipe_reader_.Get(), FIONREAD, &pending_bytes);
  std::string output(pending_bytes, '\0');
  output.resize(std::max<ssize_t>(read(pipe_reader_.Get(), output.data(), output.size()), 0));
  AppendOutput(output);
}

void CloneLog::AppendOutput(std::string_view output) {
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

std::string GetLogFileName(uint32_t clone_id, uint32_t attempt) {
  return absl::StrCat("log-", clone_id, "-", attempt);
}

std::string GetArchiveFileName(uint32_t clone_id, uint32_t attempt) {
  return absl::StrCat("files-", clone_id, "-", attempt);
}

}  // namespace flockfork
