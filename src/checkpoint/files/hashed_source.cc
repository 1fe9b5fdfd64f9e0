#include "checkpoint/files/hashed_source.h"

#include <absl/hash/hash.h>

#include <atomic>
#include <string_view>
#include <vector>

#include "base/machine.h"
#include "base/parallel.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr uint64_t kChunkPageCount = 256;
constexpr size_t kMaxThreadCount = 8;

size_t HashPage(std::span<const std::byte> pages, size_t index) {
  return absl::HashOf(
      std::string_view(reinterpret_cast<const char*>(&pages[index * kPageSize]), kPageSize));
}

class HashedSource : public ByteSource {
 public:
  HashedSource(std::shared_ptr<ByteSource> file, std::shared_ptr<ByteSource> checked_file,
               std::vector<size_t> hashes)
      : file_(std::move(file)),
        checked_file_(std::move(checked_file)),
        hashes_(std::move(hashes)) {}

  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override {
    FF_RETURN_IF_ERROR(file_->ReadBytes(offset, destination));
    for (size_t index = 0; index < destination.size() / kPageSize; ++index) {
      if (HashPage(destination, index) == hashes_.at(offset / kPageSize + index)) continue;
      FF_RETURN_IF_ERROR(checked_file_->ReadBytes(0, {}));  // Its error names the file.
      return absl::DataLossError(
          absl::StrFormat("offset %d of a file that the parent had open changed after the fork, "
                          "without a new timestamp",
                          offset + index * kPageSize));
    }
    return absl::OkStatus();
  }

 private:
  const std::shared_ptr<ByteSource> file_;
  const std::shared_ptr<ByteSource> checked_file_;
  const std::vector<size_t> hashes_;
};

}  // namespace

std::shared_ptr<ByteSource> MakeHashedSource(std::shared_ptr<ByteSource> file,
                                             std::shared_ptr<ByteSource> checked_file,
                                             uint64_t page_count, TimePoint deadline) {
  std::vector<size_t> hashes(page_count);
  std::atomic<bool> is_complete = true;
  const auto hash_chunk = [&](size_t chunk_index) {
    if (!is_complete) return;
    const uint64_t first_page = chunk_index * kChunkPageCount;
    std::vector<std::byte> pages(std::min(kChunkPageCount, page_count - first_page) * kPageSize);
    if (Clock::now() >= deadline || !file->ReadBytes(first_page * kPageSize, pages).ok()) {
      is_complete = false;
      return;
    }
    for (size_t index = 0; index < pages.size() / kPageSize; ++index) {
      hashes[first_page + index] = HashPage(pages, index);
    }
  };
  RunInParallel(RoundUp(page_count, kChunkPageCount) / kChunkPageCount,
                std::min<size_t>(kMaxThreadCount, GetUsableCoreCount()), hash_chunk);
  if (!is_complete || !checked_file->ReadBytes(0, {}).ok()) return checked_file;
  return std::make_shared<HashedSource>(std::move(file), std::move(checked_file),
                                        std::move(hashes));
}

}  // namespace flockfork
