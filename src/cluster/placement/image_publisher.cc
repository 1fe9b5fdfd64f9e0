#include "cluster/placement/image_publisher.h"

#include <algorithm>

#include "cluster/cluster_context.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

// An incomplete image that has not grown for this long has all that its clones need.
constexpr Duration kGrowthTimeout = 2s;
// Between writes that change only image_count and image_bytes, which placement does not use.
constexpr Duration kTotalsInterval = 30s;
constexpr Duration kBusyCheckInterval = 100ms;
constexpr Duration kIdleCheckInterval = 1s;
constexpr Duration kRetryInterval = 2s;

HostImageListings SummarizeImages(std::span<const ResidentImage> images) {
  HostImageListings listings;
  for (const ResidentImage& image : images) {
    if (image.resident_bytes == 0) continue;
    proto::ImageListing& listing = listings[image.affinity_key];
    listing.set_image_count(listing.image_count() + 1);
    listing.set_image_bytes(listing.image_bytes() + image.resident_bytes);
    listing.set_largest_image_bytes(std::max(listing.largest_image_bytes(), image.resident_bytes));
  }
  return listings;
}

bool IsSimilarSize(uint64_t left_bytes, uint64_t right_bytes) {
  const auto [min_bytes, max_bytes] = std::minmax(left_bytes, right_bytes);
  return max_bytes - min_bytes <= max_bytes / 16;
}

bool HaveSimilarTotals(const proto::ImageListing& left, const proto::ImageListing& right) {
  return left.image_count() == right.image_count() &&
         IsSimilarSize(left.image_bytes(), right.image_bytes());
}

}  // namespace

HostImageListings ImagePublicationPolicy::TakeChanges(std::span<const ResidentImage> images,
                                                      TimePoint now) {
  uint64_t image_bytes = 0;
  for (const ResidentImage& image : images) image_bytes += image.resident_bytes;
  if (std::exchange(image_bytes_, image_bytes) != image_bytes) last_change_time_ = now;
  const bool may_grow = std::ranges::any_of(
      images, [](const ResidentImage& image) { return image.is_in_use && !image.is_complete; });
  if (may_grow && now - last_change_time_ < kGrowthTimeout) return {};

  // While a fork runs, its image can exist beside the one that it will replace.
  const bool are_totals_due =
      now >= next_totals_time_ && std::ranges::none_of(images, &ResidentImage::is_in_use);
  HostImageListings changes = SummarizeImages(images);
  for (const auto& [affinity_key, listing] : published_) changes.try_emplace(affinity_key);
  std::erase_if(changes, [&](const auto& change) {
    const auto& [affinity_key, listing] = change;
    const auto published = published_.find(affinity_key);
    return listing.image_count() > 0 && published != published_.end() &&
           IsSimilarSize(listing.largest_image_bytes(), published->second.largest_image_bytes()) &&
           (!are_totals_due || HaveSimilarTotals(listing, published->second));
  });
  for (const auto& [affinity_key, listing] : changes) published_[affinity_key] = listing;
  std::erase_if(published_, [](const auto& entry) { return entry.second.image_count() == 0; });
  if (!changes.empty()) next_totals_time_ = now + kTotalsInterval;
  return changes;
}

void ImagePublicationPolicy::RecordFailedWrite(const HostImageListings& changes) {
  for (const auto& [affinity_key, listing] : changes) published_[affinity_key].Clear();
}

ImagePublisher::ImagePublisher(EtcdClient& etcd, const HostRegistry& registry,
                               std::function<std::vector<ResidentImage>()> list_images)
    : etcd_(etcd),
      registry_(registry),
      list_images_(std::move(list_images)),
      thread_("ff-publisher", [this] { return PublishChanges(); }) {
  RequestCheck();
}

TimePoint ImagePublisher::PublishChanges() {
  if (Clock::now() < next_write_time_) return next_write_time_;
  if (const int64_t lease_id = registry_.GetLeaseId(); lease_id != lease_id_) {
    lease_id_ = lease_id;
    policy_ = {};
  }
  const std::vector<ResidentImage> images = list_images_();
  if (const HostImageListings changes = policy_.TakeChanges(images, Clock::now());
      !changes.empty()) {
    const std::string& host_name = registry_.GetHost().name();
    if (!WriteImageListings(etcd_, host_name, lease_id_, changes, GetStoreDeadline()).ok()) {
      policy_.RecordFailedWrite(changes);
      next_write_time_ = Clock::now() + kRetryInterval;
    }
  }
  const bool is_busy = std::ranges::any_of(images, &ResidentImage::is_in_use);
  return Clock::now() + (is_busy ? kBusyCheckInterval : kIdleCheckInterval);
}

}  // namespace flockfork
