#include "output/splice_buffer.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <thread>

#include "base/text_file.h"
#include "base/time.h"

namespace flockfork {
namespace {

// Each read wakes a writer that is blocked on a full pipe, so the writer sleeps first. A reader
// would need 5 GB/s to empty a pipe of 1 MiB meanwhile. See journal/job-benchmark.md.
constexpr Duration kFullPipeDelay = 150us;

}  // namespace

std::unique_ptr<SpliceBuffer> SpliceBuffer::Create() {
  const absl::StatusOr<std::string> mode =
      ReadTextFile("/sys/kernel/mm/transparent_hugepage/enabled");
  if (!mode.ok() || absl::StrContains(*mode, "[never]")) return nullptr;
  absl::StatusOr<AnonymousMapping> pages =
      AnonymousMapping::Create(kCapacityBytes, PageSize::kHuge);
  return pages.ok() ? std::unique_ptr<SpliceBuffer>(new SpliceBuffer(*std::move(pages))) : nullptr;
}

std::span<std::byte> SpliceBuffer::Allocate(size_t size_bytes) {
  if (used_bytes_ + size_bytes > kHugePageSize) ReplacePages();
  return pages_.GetBytes().subspan(std::exchange(used_bytes_, used_bytes_ + size_bytes),
                                   size_bytes);
}

bool SpliceBuffer::Contains(std::span<const std::byte> bytes) const {
  const std::byte* start = pages_.GetBytes().data();
  return std::less_equal()(start, bytes.data()) &&
         std::less()(bytes.data(), start + kCapacityBytes);
}

absl::Status SpliceBuffer::SpliceFully(int pipe_fd, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const iovec part{const_cast<std::byte*>(bytes.data()), bytes.size()};
    const ssize_t byte_count = TEMP_FAILURE_RETRY(vmsplice(pipe_fd, &part, 1, /*flags=*/0));
    if (byte_count < 0) return MakeErrnoError("cannot write %d bytes", bytes.size());
    bytes = bytes.subspan(byte_count);
    if (!bytes.empty()) std::this_thread::sleep_for(kFullPipeDelay);
  }
  return absl::OkStatus();
}

// The pipe keeps the old pages, and the next access faults in new ones.
void SpliceBuffer::ReplacePages() {
  FF_CHECK(madvise(pages_.GetBytes().data(), kCapacityBytes, MADV_DONTNEED) == 0);
  used_bytes_ = 0;
}

}  // namespace flockfork
