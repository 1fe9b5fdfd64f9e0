#include "store/fork_catalog.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "store/etcd/etcd_requests.h"
#include "store/schema.h"
#include "store/store_quota.h"

namespace flockfork {

proto::ForkTombstone MakeTombstone(const ForkState& state) {
  // Whole digests would make the tombstones most of etcd's data.
  constexpr size_t kDigestPrefixBytes = 6;
  proto::ForkTombstone tombstone;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state.members[clone_id];
    if (clone.has_result() || clone.is_result_ruled_out()) tombstone.add_result_clone_ids(clone_id);
    if (clone.has_result()) {
      (*tombstone.mutable_digest_prefixes())[clone_id] =
          clone.result().digest().substr(0, kDigestPrefixBytes);
    }
  }
  return tombstone;
}

absl::StatusOr<std::vector<proto::ForkSummary>> ForkCatalog::ListSummaries(TimePoint deadline) {
  return ReadAllRecords<proto::ForkSummary>(etcd_, kSummaryPrefix, deadline);
}

absl::StatusOr<std::vector<ForkState>> ForkCatalog::ReadActiveForks(TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto ranges, ReadActiveForkKeys(deadline));
  std::vector<ForkState> forks;
  for (const auto& [fork_id, range] : ranges) {
    ForkDecoder decoder(fork_id, /*keeps_paging_samples=*/false);
    for (const etcd::KeyValue& entry : range.entries()) FF_RETURN_IF_ERROR(decoder.ApplyPut(entry));
    ForkState fork = decoder.GetState(range.header().revision());
    if (fork.record_revision != 0) forks.push_back(std::move(fork));
  }
  return forks;
}

absl::StatusOr<std::map<std::string, etcd::RangeResponse>> ForkCatalog::ReadActiveForkKeys(
    TimePoint deadline) {
  // Bounds the size of a response.
  constexpr int kFullBatchCloneCount = 512;
  constexpr int kCloneCountPerRecord = 16;  // A record can have 512 KiB of clone hosts.
  // In one transaction, because a fork moves between the two indexes.
  FF_ASSIGN_OR_RETURN(auto indexes, RunOperations(etcd_,
                                                  {MakeRead(MakePrefixRead(kActiveForkPrefix)),
                                                   MakeRead(MakePrefixRead(kQueuedForkPrefix))},
                                                  deadline));
  indexes.at(0).MergeFrom(indexes.at(1));
  const auto& entries = indexes[0].range().entries();
  std::map<std::string, etcd::RangeResponse> ranges;
  for (auto entry = entries.begin(); entry != entries.end();) {
    std::vector<std::string> fork_ids;
    std::vector<etcd::Operation> reads;
    for (int clone_count = 0; entry != entries.end() && clone_count < kFullBatchCloneCount;
         ++entry) {
      FF_ASSIGN_OR_RETURN(const auto fork, DecodeRecord<proto::ActiveFork>(*entry));
      clone_count += kCloneCountPerRecord + fork.clone_host_names_size();
      fork_ids.push_back(entry->key().substr(entry->key().rfind('/') + 1));
      reads.push_back(MakeRead(MakePrefixRead(GetForkPrefix(fork_ids.back()))));
    }
    FF_ASSIGN_OR_RETURN(auto responses, RunOperations(etcd_, std::move(reads), deadline));
    for (size_t index = 0; index < fork_ids.size(); ++index) {
      ranges[fork_ids[index]] = std::move(*responses.at(index).mutable_range());
    }
  }
  return ranges;
}

absl::StatusOr<absl::flat_hash_set<std::string>> ForkCatalog::FindExistingForks(
    const std::vector<std::string>& fork_ids, TimePoint deadline) {
  std::vector<etcd::Operation> reads;
  reads.reserve(fork_ids.size());
  for (const std::string& fork_id : fork_ids) {
    reads.push_back(MakeRead(MakeKeyRead(kSummaryPrefix + fork_id)));
  }
  FF_ASSIGN_OR_RETURN(const auto responses, RunOperations(etcd_, std::move(reads), deadline));
  absl::flat_hash_set<std::string> existing_ids;
  for (size_t index = 0; index < fork_ids.size(); ++index) {
    if (!responses.at(index).range().entries().empty()) existing_ids.insert(fork_ids[index]);
  }
  return existing_ids;
}

absl::StatusOr<proto::ForkTombstone> ForkCatalog::DeleteFork(const ForkState& state,
                                                             TimePoint deadline) {
  const std::string& fork_id = state.record.fork_id();
  proto::ForkTombstone tombstone = MakeTombstone(state);
  std::vector<etcd::Operation> operations = {
      MakePrefixDelete(GetForkPrefix(fork_id)), MakeDelete(kSummaryPrefix + fork_id),
      MakeDelete(kActiveForkPrefix + fork_id), MakeDelete(kQueuedForkPrefix + fork_id),
      MakePrefixDelete(GetJobPrefix(fork_id))};
  const etcd::Operation tombstone_put = MakeRecordPut(kTombstonePrefix + fork_id, tombstone);
  // A full etcd accepts only deletions. Without the tombstone, a host that misses the request to
  // delete its files quarantines them.
  StoreQuota quota(etcd_);
  const bool is_full = absl::IsResourceExhausted(quota.ReclaimSpace(deadline));
  if (!is_full) operations.push_back(tombstone_put);
  FF_RETURN_IF_ERROR(RunOperations(etcd_, std::move(operations), deadline).status());
  if (is_full && quota.ReclaimSpace(deadline).ok()) {
    RunOperations(etcd_, {tombstone_put}, deadline).IgnoreError();
  }
  // The hosts' disk audits delete any entries that remain.
  DeleteReplicaEntries(state, deadline).IgnoreError();
  return tombstone;
}

absl::StatusOr<proto::ForkTombstone> ForkCatalog::ReadTombstone(const std::string& fork_id,
                                                                TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range,
                      etcd_.ReadRange(MakeKeyRead(kTombstonePrefix + fork_id), deadline));
  if (range.entries().empty()) return MakeForkNotFoundError(fork_id);
  return DecodeRecord<proto::ForkTombstone>(range.entries(0));
}

absl::Status ForkCatalog::TrimTombstones(size_t max_count, TimePoint deadline) {
  etcd::RangeRequest count_request = MakePrefixRead(kTombstonePrefix);
  count_request.set_count_only(true);
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range, etcd_.ReadRange(count_request, deadline));
  if (std::cmp_less_equal(range.count(), max_count)) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(auto entries, ReadAllEntries(etcd_, kTombstonePrefix, deadline));
  std::ranges::sort(entries, std::greater(), &etcd::KeyValue::mod_revision);
  FF_RETURN_IF_ERROR(RunOperations(etcd_, {MakePut(kLastTrimKey, "")}, deadline).status());
  std::vector<etcd::Operation> deletions;
  for (size_t index = max_count - max_count / 10; index < entries.size(); ++index) {
    deletions.push_back(MakeDelete(entries[index].key()));
  }
  return RunOperations(etcd_, std::move(deletions), deadline).status();
}

absl::Status ForkCatalog::DeleteReplicaEntries(const ForkState& state, TimePoint deadline) {
  const std::string& fork_id = state.record.fork_id();
  std::vector<etcd::Operation> deletions;
  for (uint32_t clone_id = 1; clone_id < state.members.size(); ++clone_id) {
    for (const std::string& host_name : state.members[clone_id].result().replica_hosts()) {
      deletions.push_back(MakeDelete(GetReplicaKey(host_name, fork_id, clone_id)));
    }
  }
  return RunOperations(etcd_, std::move(deletions), deadline).status();
}

absl::StatusOr<std::vector<ReplicaEntry>> ForkCatalog::ListReplicas(const std::string& host_name,
                                                                    TimePoint deadline) {
  const std::string prefix = GetReplicaPrefix(host_name);
  FF_ASSIGN_OR_RETURN(const auto entries, ReadAllEntries(etcd_, prefix, deadline));
  std::vector<ReplicaEntry> replicas;
  for (const etcd::KeyValue& entry : entries) {
    const std::pair<std::string, std::string> ids =
        absl::StrSplit(entry.key().substr(prefix.size()), '/');
    ReplicaEntry replica{ids.first, 0, entry.value(), entry.mod_revision()};
    if (absl::SimpleAtoi(ids.second, &replica.clone_id)) replicas.push_back(std::move(replica));
  }
  return replicas;
}

// Reads the first key of each gap between the prefixes, because the index can be large.
absl::StatusOr<std::vector<std::string>> ForkCatalog::ListOtherReplicaHosts(
    const std::vector<std::string>& host_names, TimePoint deadline) {
  std::string index_prefix = GetReplicaPrefix("");
  index_prefix.pop_back();
  std::set<std::string> prefixes = {GetPrefixEnd(index_prefix)};
  for (const std::string& name : host_names) prefixes.insert(GetReplicaPrefix(name));
  std::vector<std::string> other_names;
  for (size_t prefix_count = 0; std::exchange(prefix_count, prefixes.size()) < prefixes.size();) {
    std::vector<etcd::Operation> reads;
    etcd::RangeRequest gap = MakeKeyRead(index_prefix);
    gap.set_limit(1);
    for (const std::string& prefix : prefixes) {
      gap.set_range_end(prefix);
      reads.push_back(MakeRead(gap));
      gap.set_key(GetPrefixEnd(prefix));
    }
    FF_ASSIGN_OR_RETURN(const auto responses, RunOperations(etcd_, std::move(reads), deadline));
    for (const etcd::OperationResponse& response : responses) {
      for (const etcd::KeyValue& entry : response.range().entries()) {
        const std::string path = entry.key().substr(index_prefix.size());
        other_names.push_back(path.substr(0, path.find('/')));
        prefixes.insert(GetReplicaPrefix(other_names.back()));
      }
    }
  }
  return other_names;
}

absl::Status ForkCatalog::DeleteReplicaEntry(const std::string& host_name,
                                             const ReplicaEntry& entry, TimePoint deadline) {
  const std::string key = GetReplicaKey(host_name, entry.fork_id, entry.clone_id);
  return RunOperationIf(etcd_, RequireRevision(key, entry.revision), MakeDelete(key), deadline)
      .status();
}

}  // namespace flockfork
