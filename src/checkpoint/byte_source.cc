#include "checkpoint/byte_source.h"

#include <absl/synchronization/mutex.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/machine.h"
#include "base/parallel.h"
#include "checkpoint/refusal.h"
#include "process/limits.h"

namespace flockfork {
namespace {

constexpr uint64_t kCopyChunkBytes = 4 * kHugePageSize;
constexpr size_t kMaxCopyThreadCount = 16;
constexpr uint64_t kCompareBytes = 64 * kPageSize;

// Calls `visit(offset, chunk)` for the chunks of `bytes` in parallel, and returns the first error.
absl::Status VisitChunks(std::span<std::byte> bytes, auto visit) {
  std::vector<absl::Status> results(RoundUp(bytes.size(), kCopyChunkBytes) / kCopyChunkBytes);
  RunInParallel(
      results.size(), std::min<size_t>(kMaxCopyThreadCount, GetUsableCoreCount()),
      [&](size_t index) {
        const uint64_t offset = index * kCopyChunkBytes;
        results[index] =
            visit(offset, bytes.subspan(offset, std::min(kCopyChunkBytes, bytes.size() - offset)));
      });
  const auto failure = std::ranges::find_if_not(results, &absl::Status::ok);
  return failure == results.end() ? absl::OkStatus() : *failure;
}

}  // namespace

absl::StatusOr<std::shared_ptr<CopiedBytes>> CopiedBytes::Allocate(uint64_t size_bytes) {
  size_bytes = RoundUp(size_bytes, kPageSize);
  void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return MakeErrnoError("mmap(size_bytes=%d) failed", size_bytes);
  return std::shared_ptr<CopiedBytes>(
      new CopiedBytes({static_cast<std::byte*>(address), size_bytes}));
}

CopiedBytes::~CopiedBytes() { munmap(bytes_.data(), bytes_.size()); }

absl::Status CopiedBytes::CopyRange(AddressRange range, ByteSource& source,
                                    uint64_t source_offset) {
  FF_CHECK(range.GetEnd() <= bytes_.size());
  if (range.size_bytes >= kCopyChunkBytes) {
    const uint64_t start = RoundDown(range.address, kPageSize);
    madvise(&bytes_[start], range.GetEnd() - start, MADV_HUGEPAGE);
  }
  return VisitChunks(bytes_.subspan(range.address, range.size_bytes),
                     [&](uint64_t offset, std::span<std::byte> chunk) {
                       return source.ReadBytes(source_offset + offset, chunk);
                     });
}

absl::StatusOr<std::vector<AddressRange>> CopiedBytes::UpdateRange(AddressRange range,
                                                                   ByteSource& source,
                                                                   uint64_t source_offset) {
  struct {
    absl::Mutex mutex;
    std::vector<AddressRange> ranges ABSL_GUARDED_BY(mutex);
  } changes;
  const auto update_chunk = [&](uint64_t chunk_offset, std::span<std::byte> chunk) -> absl::Status {
    std::vector<std::byte> buffer;
    for (uint64_t offset = 0; offset < chunk.size(); offset += kCompareBytes) {
      buffer.resize(std::min(kCompareBytes, chunk.size() - offset));
      FF_RETURN_IF_ERROR(source.ReadBytes(source_offset + chunk_offset + offset, buffer));
      for (uint64_t start = 0; start < buffer.size(); start += kPageSize) {
        const uint64_t size_bytes = std::min<uint64_t>(kPageSize, buffer.size() - start);
        if (std::memcmp(&chunk[offset + start], &buffer[start], size_bytes) == 0) continue;
        std::memcpy(&chunk[offset + start], &buffer[start], size_bytes);
        const absl::MutexLock lock(&changes.mutex);
        changes.ranges.push_back({range.address + chunk_offset + offset + start, size_bytes});
      }
    }
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(VisitChunks(bytes_.subspan(range.address, range.size_bytes), update_chunk));
  const absl::MutexLock lock(&changes.mutex);
  return std::move(changes.ranges);
}

absl::Status CopiedBytes::ReadBytes(uint64_t offset, std::span<std::byte> destination) {
  FF_CHECK(offset + destination.size() <= bytes_.size());
  std::memcpy(destination.data(), bytes_.data() + offset, destination.size());
  return absl::OkStatus();
}

absl::Status CopyBudget::Charge(uint64_t size_bytes, absl::string_view subject) {
  const uint64_t limit_bytes = std::min(kMaxCopiedBytes, GetPhysicalMemoryBytes() / 2);
  if (size_bytes > limit_bytes - used_bytes_) {
    return MakeRefusal(
        "%s (%d bytes) must be copied because fork(2) does not freeze it, and this host copies at "
        "most %d bytes per fork; use private memory, close the file in every process that "
        "writes it, or for a network file system set trust_file_timestamps",
        subject, size_bytes, limit_bytes);
  }
  used_bytes_ += size_bytes;
  return absl::OkStatus();
}

size_t ReadAvailableBytes(int fd, uint64_t offset, std::span<std::byte> destination) {
  size_t total_bytes = 0;
  while (total_bytes < destination.size()) {
    const ssize_t read_bytes =
        TEMP_FAILURE_RETRY(pread(fd, &destination[total_bytes], destination.size() - total_bytes,
                                 static_cast<off_t>(offset + total_bytes)));
    if (read_bytes <= 0) break;
    total_bytes += read_bytes;
  }
  return total_bytes;
}

}  // namespace flockfork
