#include "store/image_listings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "store/schema.h"

namespace flockfork {

std::string GetImageListingPrefix(uint64_t affinity_key) {
  return absl::StrFormat("%s%016x/", kImageListingPrefix, affinity_key);
}

absl::Status WriteImageListings(EtcdClient& etcd, const std::string& host_name, int64_t lease_id,
                                const HostImageListings& changes, TimePoint deadline) {
  std::vector<etcd::Operation> operations;
  for (const auto& [affinity_key, listing] : changes) {
    const std::string key = GetImageListingPrefix(affinity_key) + host_name;
    operations.push_back(listing.image_count() == 0 ? MakeDelete(key)
                                                    : MakeRecordPut(key, listing, lease_id));
  }
  return RunOperations(etcd, std::move(operations), deadline).status();
}

PoolImageListings::PoolImageListings(const etcd::RangeResponse& range) {
  for (const etcd::KeyValue& entry : range.entries()) ApplyEntry(entry);
}

void PoolImageListings::ApplyEntry(const etcd::KeyValue& entry) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(absl::StripPrefix(entry.key(), kImageListingPrefix), absl::MaxSplits('/', 1));
  uint64_t affinity_key = 0;
  if (!absl::SimpleHexAtoi(parts.first, &affinity_key)) return;
  HostImageListings& listings = listings_by_host_[parts.second];
  if (auto listing = DecodeRecord<proto::ImageListing>(entry); listing.ok()) {
    listings[affinity_key] = *std::move(listing);
  } else {
    listings.erase(affinity_key);
  }
}

void PoolImageListings::CopyToRecord(proto::HostRecord& record) const {
  record.clear_images();
  const auto host = listings_by_host_.find(record.host().name());
  if (host == listings_by_host_.end()) return;
  proto::ResidentImages& images = *record.mutable_images();
  for (const auto& [affinity_key, listing] : host->second) {
    images.set_image_count(images.image_count() + listing.image_count());
    images.set_image_bytes(images.image_bytes() + listing.image_bytes());
    proto::ResidentImages::WarmIndex& index = *images.add_warm_indexes();
    index.set_affinity_key(affinity_key);
    index.set_resident_bytes(listing.largest_image_bytes());
  }
}

}  // namespace flockfork
