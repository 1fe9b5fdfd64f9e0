#include "paging/fault/block_sharer.h"

#include <poll.h>
#include <sys/socket.h>

#include <utility>
#include <vector>

#include "base/pidfd.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr int kReplyTimeoutMs = 5000;
// Shared pages that the clone has unmapped are memory that the kernel cannot reclaim.
constexpr uint64_t kMaxUnmappedBytes = uint64_t{64} << 20;

}  // namespace

BlockSharer::BlockSharer(SpliceHelper helper, const ImageIndex& image,
                         const AddressSpace& address_space, CacheFiller& cache_filler)
    : helper_(std::move(helper)),
      image_(image),
      address_space_(address_space),
      cache_filler_(cache_filler) {}

void BlockSharer::ShareBlock(PageRange block) {
  auto pages = cache_filler_.ShareBlock(block, [&] { return SpliceBlock(block); });
  if (!pages.expired()) pages_by_block_[block.first_page] = std::move(pages);
}

void BlockSharer::ReplaceBlock(PageRange block, absl::FunctionRef<void()> replace_pages) {
  const auto entry = pages_by_block_.extract(block.first_page);
  if (const auto pages = entry ? entry.mapped().lock() : nullptr) {
    pages->RenewReferences([&] {
      replace_pages();
      return SpliceBlock(block);
    });
  } else {
    replace_pages();
    ShareBlock(block);
  }
}

void BlockSharer::CheckClone(const CloneHandle& clone) {
  if (!HasHelper()) return;
  // After execve(2), only the helper keeps the old address space alive.
  const bool is_replaced = clone.HasOtherAddressSpace(helper_.pid);
  if (is_replaced) KillProcess(helper_.pidfd.Get());
  const uint64_t mapped_bytes = is_replaced ? 0 : GetMappedBytes();
  if (mapped_bytes + kMaxUnmappedBytes <= checked_mapped_bytes_) {
    checked_mapped_bytes_ = mapped_bytes;
    cache_filler_.CopySharedPages();
  }
}

absl::StatusOr<UniqueFd> BlockSharer::SpliceBlock(PageRange block) {
  std::vector<AddressRange> ranges;
  uint64_t page_count = 0;
  for (const Region& region : address_space_.FindRegionsByPage(block)) {
    page_count += image_.CountDataPages(region.GetPages());
    VisitRuns(
        region.GetPages(), [&](PageIndex page) { return image_.IsData(page); },
        [&](PageRange run) { ranges.push_back(region.ClipToPages(run).range); });
  }
  if (page_count < image_.CountDataPages(block)) return absl::NotFoundError("pages are unmapped");
  return SplicePages(ranges, helper_.pipe.Get(),
                     [this](AddressRange range) { return CallHelper(range); });
}

absl::StatusOr<size_t> BlockSharer::CallHelper(AddressRange range) const {
  pollfd reply{.fd = helper_.socket.Get(), .events = POLLIN};
  int64_t result = 0;
  if (send(reply.fd, &range, sizeof range, MSG_DONTWAIT | MSG_NOSIGNAL) != sizeof range ||
      TEMP_FAILURE_RETRY(poll(&reply, 1, kReplyTimeoutMs)) != 1 ||
      recv(reply.fd, &result, sizeof result, MSG_DONTWAIT) != sizeof result) {
    KillProcess(helper_.pidfd.Get());  // A late reply would be taken for the next one.
    return absl::UnavailableError("the splice helper does not reply");
  }
  if (result <= 0 || std::cmp_greater(result, range.size_bytes)) {
    return absl::NotFoundError(absl::StrFormat("address %#x is not readable", range.address));
  }
  return result;
}

uint64_t BlockSharer::GetMappedBytes() const {
  uint64_t size_bytes = 0;
  for (const Region& region : address_space_.FindRegionsByPage(image_.GetAllPages())) {
    size_bytes += region.range.size_bytes;
  }
  return size_bytes;
}

}  // namespace flockfork
