#include "cluster/placement/image_publisher.h"

#include <algorithm>
#include <map>

#include "cluster/cluster_context.h"
#include "store/host_catalog.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

using WarmIndex = proto::ResidentImages::WarmIndex;

constexpr size_t kMaxWarmIndexCount = 16;  // Bounds the host list that a coordinator reads.
// An incomplete image that has not grown for this long has all that its clones need.
constexpr Duration kGrowthTimeout = 2s;
constexpr Duration kBusyCheckInterval = 100ms;
constexpr Duration kIdleCheckInterval = 1s;
constexpr Duration kRetryInterval = 2s;

proto::ResidentImages SummarizeImages(std::span<const ResidentImage> images) {
  proto::ResidentImages summary;
  std::map<uint64_t, uint64_t> bytes_by_key;
  for (const ResidentImage& image : images) {
    if (image.resident_bytes == 0) continue;
    summary.set_image_count(summary.image_count() + 1);
    summary.set_image_bytes(summary.image_bytes() + image.resident_bytes);
    uint64_t& largest_bytes = bytes_by_key[image.affinity_key];
    largest_bytes = std::max(largest_bytes, image.resident_bytes);
  }
  while (bytes_by_key.size() > kMaxWarmIndexCount) {
    bytes_by_key.erase(
        std::ranges::min_element(bytes_by_key, {}, [](const auto& entry) { return entry.second; }));
  }
  for (const auto& [affinity_key, resident_bytes] : bytes_by_key) {
    WarmIndex& index = *summary.add_warm_indexes();
    index.set_affinity_key(affinity_key);
    index.set_resident_bytes(resident_bytes);
  }
  return summary;
}

bool IsSimilarSize(uint64_t left_bytes, uint64_t right_bytes) {
  const auto [min_bytes, max_bytes] = std::minmax(left_bytes, right_bytes);
  return max_bytes - min_bytes <= max_bytes / 16;
}

bool IsSimilarIndex(const WarmIndex& left, const WarmIndex& right) {
  return left.affinity_key() == right.affinity_key() &&
         IsSimilarSize(left.resident_bytes(), right.resident_bytes());
}

}  // namespace

std::optional<proto::ResidentImages> ImagePublicationPolicy::FindUpdate(
    std::span<const ResidentImage> images, const proto::ResidentImages& published, TimePoint now) {
  proto::ResidentImages summary = SummarizeImages(images);
  if (std::exchange(image_bytes_, summary.image_bytes()) != summary.image_bytes()) {
    last_change_time_ = now;
  }
  const bool may_grow = std::ranges::any_of(
      images, [](const ResidentImage& image) { return image.is_in_use && !image.is_complete; });
  if (may_grow && now - last_change_time_ < kGrowthTimeout) return std::nullopt;
  if (!std::ranges::equal(summary.warm_indexes(), published.warm_indexes(), IsSimilarIndex)) {
    return summary;
  }
  // While a fork runs, its image can exist beside the one that it will replace.
  if (std::ranges::any_of(images, &ResidentImage::is_in_use) ||
      (summary.image_count() == published.image_count() &&
       IsSimilarSize(summary.image_bytes(), published.image_bytes()))) {
    return std::nullopt;
  }
  return summary;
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
    published_.Clear();
  }
  const std::vector<ResidentImage> images = list_images_();
  if (auto update = policy_.FindUpdate(images, published_, Clock::now())) {
    const absl::Status status = HostCatalog(etcd_).PublishImages(
        registry_.GetHost().name(), lease_id_, *update, GetStoreDeadline());
    published_ = *std::move(update);
    if (!status.ok()) {
      published_.add_warm_indexes();  // The stored value is unknown. No summary equals this one.
      next_write_time_ = Clock::now() + kRetryInterval;
    }
  }
  const bool is_busy = std::ranges::any_of(images, &ResidentImage::is_in_use);
  return Clock::now() + (is_busy ? kBusyCheckInterval : kIdleCheckInterval);
}

}  // namespace flockfork
