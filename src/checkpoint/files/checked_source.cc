#include "checkpoint/files/checked_source.h"

#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <vector>

#include "checkpoint/blocking_worker.h"

namespace flockfork {
namespace {

// The reading thread serves other forks too. A clone asks again for a page that was not sent.
constexpr Duration kRemoteReadTimeout = 5s;

class CheckedSource : public ByteSource {
 public:
  CheckedSource(std::shared_ptr<ByteSource> bytes, std::shared_ptr<SourceFile> file)
      : bytes_(std::move(bytes)), file_(std::move(file)) {}

  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override {
    absl::Status status = bytes_->ReadBytes(offset, destination);
    // The order matters: a write sets the file's timestamps before it changes any byte.
    FF_RETURN_IF_ERROR(file_->CheckUnchanged());
    return status;
  }

 private:
  std::shared_ptr<ByteSource> bytes_;
  std::shared_ptr<SourceFile> file_;
};

class TimedSource : public ByteSource {
 public:
  TimedSource(std::shared_ptr<ByteSource> bytes, std::string path, uid_t uid, Duration timeout)
      : bytes_(std::move(bytes)), path_(std::move(path)), uid_(uid), timeout_(timeout) {}

  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override {
    if (IsStalled()) return MakeStallError();
    const auto buffer = std::make_shared<std::vector<std::byte>>(destination.size());
    FF_ASSIGN_OR_RETURN(const auto worker, BlockingWorker::Start(uid_));
    worker->PostCall(
        [bytes = bytes_, offset, buffer] { return bytes->ReadBytes(offset, *buffer); });
    absl::Status status = worker->WaitForCalls(Clock::now() + timeout_);
    if (status.ok()) std::ranges::copy(*buffer, destination.begin());
    if (!absl::IsDeadlineExceeded(status)) return status;
    const absl::MutexLock lock(&mutex_);
    abandoned_buffer_ = buffer;
    return MakeStallError();
  }

 private:
  bool IsStalled() {
    const absl::MutexLock lock(&mutex_);
    return !abandoned_buffer_.expired();
  }

  absl::Status MakeStallError() const {
    return absl::UnavailableError(absl::StrFormat("the file system of %s does not respond", path_));
  }

  std::shared_ptr<ByteSource> bytes_;
  const std::string path_;
  const uid_t uid_;
  const Duration timeout_;
  absl::Mutex mutex_;
  std::weak_ptr<void> abandoned_buffer_ ABSL_GUARDED_BY(mutex_);  // Expires when its read returns.
};

}  // namespace

std::shared_ptr<ByteSource> MakeCheckedSource(std::shared_ptr<ByteSource> bytes,
                                              std::shared_ptr<SourceFile> file, uid_t uid) {
  auto checked_source = std::make_shared<CheckedSource>(std::move(bytes), file);
  return LimitRemoteReadTime(std::move(checked_source), *file, uid);
}

std::shared_ptr<ByteSource> LimitRemoteReadTime(std::shared_ptr<ByteSource> bytes,
                                                const SourceFile& file, uid_t uid) {
  if (!file.IsRemote()) return bytes;
  return MakeTimedSource(std::move(bytes), file.GetPath(), uid, kRemoteReadTimeout);
}

std::shared_ptr<ByteSource> MakeTimedSource(std::shared_ptr<ByteSource> bytes, std::string path,
                                            uid_t uid, Duration timeout) {
  return std::make_shared<TimedSource>(std::move(bytes), std::move(path), uid, timeout);
}

}  // namespace flockfork
