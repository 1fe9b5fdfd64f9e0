#include "checkpoint/files/growing_copy.h"

#include <absl/strings/str_cat.h>
#include <sys/stat.h>

#include "base/status.h"
#include "checkpoint/refusal.h"
#include "process/file_identity.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxAppendedBytes = 16 << 20;

class AppendedBytes : public ByteSource {
 public:
  explicit AppendedBytes(std::shared_ptr<SourceFile> file) : file_(std::move(file)) {}

  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override {
    if (ReadAvailableBytes(file_->GetFd(), offset, destination) == destination.size()) {
      return absl::OkStatus();
    }
    return absl::DataLossError(absl::StrCat(file_->GetPath(), " was truncated during the fork"));
  }

 private:
  std::shared_ptr<SourceFile> file_;
};

}  // namespace

absl::StatusOr<std::shared_ptr<GrowingCopy>> AllocateGrowingCopy(
    const std::shared_ptr<SourceFile>& file, const std::string& subject, PauseCopier& copier) {
  FF_RETURN_IF_ERROR(copier.GetBudget().Charge(file->GetSize(), subject));
  const uint64_t capacity_bytes = file->GetSize() + kMaxAppendedBytes;
  auto copy = std::make_shared<GrowingCopy>(GrowingCopy{.size_bytes = file->GetSize()});
  FF_ASSIGN_OR_RETURN(copy->bytes, CopiedBytes::Allocate(capacity_bytes));
  copier.WatchAppends([=, &copier]() -> absl::Status {
    struct stat status {};
    if (!ReadFileStatus(file->GetFd(), status))
      return MakeErrnoError("fstat of %s failed", subject);
    const uint64_t size_bytes = status.st_size;
    if (size_bytes <= copy->size_bytes) return absl::OkStatus();
    if (size_bytes > capacity_bytes) {
      return MakeRefusal(
          "%s has grown by more than %d bytes during the pause; close it before ff_fork", subject,
          kMaxAppendedBytes);
    }
    const AddressRange range{copy->size_bytes, size_bytes - copy->size_bytes};
    copy->size_bytes = size_bytes;
    FF_RETURN_IF_ERROR(copier.GetBudget().Charge(range.size_bytes, subject));
    // A SourceFile reads only up to the size that it had when it was opened.
    return copier.CopyPart(
        {copy->bytes, range, std::make_shared<AppendedBytes>(file), range.address, subject});
  });
  return copy;
}

}  // namespace flockfork
