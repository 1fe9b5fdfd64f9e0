// Which hosts hold images of which affinity key. The listings are not part of the host records,
// because every daemon that has forked lately would then receive each change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "proto/index.pb.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// The listings of one host, by affinity key.
using HostImageListings = std::map<uint64_t, proto::ImageListing>;

// Returns the prefix of every host's listing for `affinity_key`.
std::string GetImageListingPrefix(uint64_t affinity_key);

// Deletes those of `changes` whose image_count is 0, and puts the others under `lease_id`.
absl::Status WriteImageListings(EtcdClient& etcd, const std::string& host_name, int64_t lease_id,
                                const HostImageListings& changes, TimePoint deadline);

// Decoded keys under kImageListingPrefix. Not thread-safe.
class PoolImageListings {
 public:
  PoolImageListings() = default;
  explicit PoolImageListings(const etcd::RangeResponse& range);

  // An empty or invalid value removes the listing.
  void ApplyEntry(const etcd::KeyValue& entry);
  // Replaces `record.images`.
  void CopyToRecord(proto::HostRecord& record) const;

 private:
  absl::flat_hash_map<std::string, HostImageListings> listings_by_host_;
};

}  // namespace flockfork
