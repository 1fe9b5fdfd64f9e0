#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "proto/transport.pb.h"
#include "transport/datagram.h"

namespace flockfork {

// The most recent datagrams of the group stream, from which a member repairs its siblings' losses.
class DatagramHistory {
 public:
  void Add(Sequence sequence, const StoredDatagram& datagram) {
    size_bytes_ += datagram.bytes.size();
    datagrams_.emplace_hint(datagrams_.end(), sequence, datagram);
    while (size_bytes_ > kMaxBytes) EraseOldest();
  }

  // Discards the datagrams below `sequence`.
  void Trim(Sequence sequence) {
    while (!datagrams_.empty() && datagrams_.begin()->first < sequence) EraseOldest();
  }

  // Returns those of the requested datagrams that are present.
  std::vector<StoredDatagram> FindDatagrams(const proto::RepairRequest& request) const {
    std::vector<StoredDatagram> datagrams;
    for (const proto::SequenceRange& range : request.ranges()) {
      for (auto entry = datagrams_.lower_bound(range.first());
           entry != datagrams_.end() && entry->first - range.first() < range.count() &&
           datagrams.size() < kMaxRepairCount;
           ++entry) {
        datagrams.push_back(entry->second);
      }
    }
    return datagrams;
  }

 private:
  static constexpr size_t kMaxBytes = 16 << 20;
  static constexpr size_t kMaxRepairCount = 128;

  void EraseOldest() {
    size_bytes_ -= datagrams_.begin()->second.bytes.size();
    datagrams_.erase(datagrams_.begin());
  }

  absl::btree_map<Sequence, StoredDatagram> datagrams_;
  size_t size_bytes_ = 0;
};

}  // namespace flockfork
