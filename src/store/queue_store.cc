#include "store/queue_store.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "store/schema.h"

namespace flockfork {
namespace {

std::string FormatCount(int64_t count, const char* noun) {
  return absl::StrCat(count, " ", noun, count == 1 ? "" : "s");
}

}  // namespace

std::string GetQueueEntryPrefix(const proto::HostReference& host) {
  return absl::StrFormat("%s%016x/", kQueueEntryPrefix, host.incarnation());
}

std::string GetQueueEntryKey(const proto::HostReference& host, const std::string& fork_id,
                             uint64_t ticket_number) {
  return absl::StrCat(GetQueueEntryPrefix(host), fork_id, "/", ticket_number);
}

absl::StatusOr<int64_t> QueueStore::ClaimEvaluatorRole(const std::string& host_name,
                                                       int64_t lease_id, TimePoint deadline) {
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(kQueueEvaluatorKey, 0);
  *request.add_on_success() = MakePut(kQueueEvaluatorKey, host_name, lease_id);
  *request.add_on_failure() = MakeRead(MakeKeyRead(kQueueEvaluatorKey));
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  if (result.response.succeeded()) return result.response.header().revision();
  const etcd::KeyValue& holder = GetFirstEntry(result.response, 0);
  return holder.lease_id() == lease_id ? holder.mod_revision() : 0;
}

absl::Status QueueStore::ReleaseEvaluatorRole(int64_t role_revision, TimePoint deadline) {
  return RunOperationIf(etcd_, RequireRevision(kQueueEvaluatorKey, role_revision),
                        MakeDelete(kQueueEvaluatorKey), deadline)
      .status();
}

absl::StatusOr<std::vector<etcd::KeyValue>> QueueStore::RewriteEntries(
    std::vector<etcd::KeyValue> entries, int64_t role_revision, TimePoint deadline) {
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(kQueueEvaluatorKey, role_revision);
  for (const etcd::KeyValue& entry : entries) {
    *request.add_comparisons() = RequireRevision(entry.key(), entry.mod_revision());
    *request.add_on_success() = MakePut(entry.key(), entry.value(), entry.lease_id());
    if (request.comparisons_size() == kMaxTransactionOperations ||
        request.ByteSizeLong() >= kFullTransactionBytes) {
      break;
    }
  }
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  entries.resize(result.response.succeeded() ? request.on_success_size() : 0);
  for (etcd::KeyValue& entry : entries) entry.set_mod_revision(result.response.header().revision());
  return entries;
}

absl::StatusOr<QueueSample> QueueStore::SampleEntries(const std::string& excluded_fork_id,
                                                      TimePoint deadline) {
  constexpr int kSampleSize = 6;
  etcd::RangeRequest request = MakePrefixRead(kQueueEntryPrefix);
  request.set_serializable(true);
  request.set_limit(kSampleSize);
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range, etcd_.ReadRange(request, deadline));
  QueueSample sample{.is_partial = range.entries_size() == kSampleSize};
  for (const etcd::KeyValue& entry : range.entries()) {
    FF_ASSIGN_OR_RETURN(const auto value, DecodeRecord<proto::QueueEntry>(entry));
    if (!value.has_grant() && value.fork_id() != excluded_fork_id) {
      sample.waiting_fork_ids.insert(value.fork_id());
    }
  }
  return sample;
}

absl::StatusOr<std::string> QueueStore::DescribeWait(const proto::ForkRecord& record,
                                                     TimePoint deadline) {
  const std::string prefix = GetQueueEntryPrefix(record.parent_host()) + record.fork_id() + "/";
  FF_ASSIGN_OR_RETURN(
      const auto reads,
      RunOperations(etcd_, {MakeRead(MakePrefixRead(prefix)), MakeCountRead(kQueueEntryPrefix)},
                    deadline));
  const auto& own_entries = reads.at(0).range().entries();
  proto::QueueEntry entry;
  if (!own_entries.empty()) {
    FF_ASSIGN_OR_RETURN(entry, DecodeRecord<proto::QueueEntry>(own_entries[0]));
  }
  if (entry.has_grant()) return "starting on " + FormatCount(entry.grant().hosts_size(), "host");
  return absl::StrCat("waiting for room on ", FormatCount(record.min_clone_count(), "host"),
                      record.requirements().host_names().empty() ? "" : " of its clone hosts",
                      ", with ",
                      FormatCount(reads.at(1).range().count() - own_entries.size(), "other fork"),
                      " in the queue", entry.refusal_summary());
}

}  // namespace flockfork
