#include "paging/pager.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "paging/image/receiving_generation.h"
#include "paging/pager_context.h"

namespace flockfork {
namespace {

// The generation on the parent's host.
class SnapshotGeneration final : public Generation {
 public:
  SnapshotGeneration(std::shared_ptr<PageSource> snapshot, std::unique_ptr<Session> session)
      : snapshot_(std::move(snapshot)), session_(std::move(session)) {}

  absl::Status ReadPagesUntilStopped(PageIndex first_page, std::span<std::byte> destination,
                                     const std::stop_token& /*stop_token*/) override {
    return snapshot_->ReadPages(first_page, destination);
  }

  void UpdateGroup(PeerGroup group) override { session_->UpdateGroup(std::move(group)); }
  void SetSourceLossReason(const std::string& /*reason*/) override {}

  bool IsComplete() const override { return true; }
  bool IsHelpingColdHost() const override { return false; }
  ImageMapping DescribeImageMapping() const override { return {}; }

  absl::StatusOr<std::unique_ptr<CloneMemory>> AttachClone(
      CloneUserfaultfds /*userfaultfds*/, pid_t /*pid*/, int /*kill_pidfd*/,
      std::function<void(absl::Status)> /*on_failure*/) override {
    return absl::FailedPreconditionError("a clone cannot run on its parent's host");
  }

 private:
  const std::shared_ptr<PageSource> snapshot_;
  const std::unique_ptr<Session> session_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Pager>> Pager::Create(const PagerOptions& options) {
  FF_ASSIGN_OR_RETURN(std::unique_ptr<Transport> transport, Transport::Create(options.transport));
  return std::make_unique<Pager>(options, std::move(transport));
}

Pager::Pager(const PagerOptions& options, std::unique_ptr<Transport> transport)
    : context_(std::make_unique<PagerContext>(options)),
      shared_images_(std::make_unique<SharedImageTable>()),
      transport_(std::move(transport)) {}

Pager::~Pager() = default;

absl::StatusOr<std::shared_ptr<Generation>> Pager::OpenGeneration(GenerationConfig config) {
  if (config.snapshot == nullptr) {
    return ReceivingGeneration::Open(std::move(config), *transport_, *shared_images_, *context_);
  }
  ImageShape shape = ImageIndex(std::move(config.layout)).GetShape();
  if (!config.delta.bases().empty()) {
    for (const proto::ImageDelta::Run& run : config.delta.bases(0).equal_runs()) {
      shape.unchanged_ranges.push_back({run.first_page(), run.page_count()});
    }
  }
  FF_ASSIGN_OR_RETURN(auto session, transport_->OpenSession({.secret = config.secret,
                                                             .image = std::move(shape),
                                                             .group = std::move(config.group),
                                                             .snapshot = config.snapshot}));
  return std::make_shared<SnapshotGeneration>(std::move(config.snapshot), std::move(session));
}

std::vector<ResidentImage> Pager::ListImages() const {
  std::vector<ResidentImage> images = context_->cache.ListImages();
  for (ResidentImage& image : context_->disk_cache.ListImages()) {
    if (std::ranges::count(images, image.image_id, &ResidentImage::image_id) == 0) {
      images.push_back(std::move(image));
    }
  }
  return images;
}

std::vector<std::string> Pager::ListStoredImageIds() const {
  std::vector<std::string> image_ids = context_->cache.ListStoredImageIds();
  for (const ResidentImage& image : context_->disk_cache.ListImages()) {
    if (std::ranges::count(image_ids, image.image_id) == 0) image_ids.push_back(image.image_id);
  }
  return image_ids;
}

void Pager::RemoveImage(const std::string& image_id) {
  context_->disk_cache.RemoveImage(image_id);
  context_->cache.RemoveImage(image_id);
}

uint64_t Pager::GetStoredBytes() const { return context_->cache.GetStoredBytes(); }

uint64_t Pager::GetIdleBytes() const { return context_->cache.GetIdleBytes(); }

uint64_t Pager::GetOpenBytes() const { return context_->cache.GetOpenBytes(); }

uint64_t Pager::GetSpareBytes() const { return context_->cache.GetSpareBytes(); }

uint64_t Pager::MeasureObtainableBytes() { return context_->cache.MeasureObtainableBytes(); }

void Pager::ReserveMemory(uint64_t total_bytes) { context_->cache.ReserveMemory(total_bytes); }

uint64_t Pager::EstimateMemory(uint64_t image_bytes) {
  constexpr uint64_t kBufferBytes = uint64_t{16} << 20;
  // The image's digests and page tables take about 1.6% of its size.
  return image_bytes + image_bytes / 64 + kBufferBytes +
         std::min(image_bytes, PagerOptions::kDefaultMaxCopiedBytes);
}

const PagingCounters& Pager::GetCounters() const { return context_->counters; }

}  // namespace flockfork
