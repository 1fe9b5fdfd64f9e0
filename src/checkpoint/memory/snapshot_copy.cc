#include "checkpoint/memory/snapshot_copy.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "base/file_io.h"
#include "checkpoint/byte_source.h"
#include "system/available_memory.h"

namespace flockfork {
namespace {

constexpr uint64_t kChunkBytes = 1 << 20;

std::atomic<uint64_t> total_reserved_bytes = 0;

}  // namespace

absl::StatusOr<std::shared_ptr<SnapshotCopy>> SnapshotCopy::Create(int memory_fd,
                                                                   const RangeSet& ranges) {
  std::shared_ptr<SnapshotCopy> copy(new SnapshotCopy);
  for (const AddressRange& range : ranges.GetRanges()) copy->reserved_bytes_ += range.size_bytes;
  if ((total_reserved_bytes += copy->reserved_bytes_) > ReadAvailableMemoryBytes() / 2) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("too little memory is available for %d bytes", copy->reserved_bytes_));
  }
  copy->file_.Reset(memfd_create("flockfork-snapshot", MFD_CLOEXEC));
  if (!copy->file_.IsValid()) return MakeErrnoError("memfd_create failed");
  std::vector<AddressRange> copied_ranges;
  std::vector<std::byte> buffer;
  for (const AddressRange& range : ranges.GetRanges()) {
    for (uint64_t address = range.address; address < range.GetEnd();) {
      buffer.resize(std::min(kChunkBytes, range.GetEnd() - address));
      const size_t size_bytes = ReadAvailableBytes(memory_fd, address, buffer);
      FF_RETURN_IF_ERROR(
          WriteFullyAt(copy->file_.Get(), address, std::span(buffer).first(size_bytes)));
      if (size_bytes > 0) copied_ranges.push_back({address, size_bytes});
      address += std::max<uint64_t>(size_bytes, kPageSize);
    }
  }
  copy->ranges_ = RangeSet(std::move(copied_ranges));
  return copy;
}

SnapshotCopy::~SnapshotCopy() { total_reserved_bytes -= reserved_bytes_; }

bool SnapshotCopy::ReadBytes(uint64_t address, std::span<std::byte> destination) const {
  const auto& ranges = ranges_.GetRanges();
  const auto range = std::ranges::upper_bound(ranges, address, {}, &AddressRange::GetEnd);
  return range != ranges.end() && range->address <= address &&
         address + destination.size() <= range->GetEnd() &&
         ReadAvailableBytes(file_.Get(), address, destination) == destination.size();
}

}  // namespace flockfork
