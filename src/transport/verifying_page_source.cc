#include "transport/verifying_page_source.h"

#include "base/status.h"
#include "memory/page_set.h"

namespace flockfork {

absl::StatusOr<Duration> ReadPagesAndDigests(PageSource& source, std::span<const PageIndex> pages,
                                             std::span<std::byte> destination,
                                             std::span<PageDigest> digests) {
  if (auto* verifying_source = dynamic_cast<VerifyingPageSource*>(&source)) {
    return verifying_source->ReadPagesAndDigests(pages, destination, digests);
  }
  absl::Status status;
  ForEachRun(pages, [&](PageRange run, size_t index) {
    status.Update(source.ReadPages(
        run.first_page, destination.subspan(index * kPageSize, run.page_count * kPageSize)));
  });
  FF_RETURN_IF_ERROR(status);
  ComputePageDigests(destination, digests);
  return Duration{};
}

}  // namespace flockfork
