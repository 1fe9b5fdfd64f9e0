#include "store/etcd/etcd_requests.h"

#include "base/status.h"

namespace flockfork {
namespace {

constexpr int kEntriesPerPage = 2000;

}  // namespace

std::string GetPrefixEnd(std::string prefix) {
  ++prefix.back();
  return prefix;
}

etcd::RangeRequest MakeKeyRead(const std::string& key) {
  etcd::RangeRequest request;
  request.set_key(key);
  return request;
}

etcd::RangeRequest MakePrefixRead(const std::string& prefix) {
  etcd::RangeRequest request = MakeKeyRead(prefix);
  request.set_range_end(GetPrefixEnd(prefix));
  return request;
}

etcd::Operation MakeRead(etcd::RangeRequest range) {
  etcd::Operation operation;
  *operation.mutable_range() = std::move(range);
  return operation;
}

etcd::Operation MakeCountRead(const std::string& prefix) {
  etcd::RangeRequest request = MakePrefixRead(prefix);
  request.set_count_only(true);
  return MakeRead(request);
}

etcd::Operation MakePut(const std::string& key, std::string value, int64_t lease_id) {
  etcd::Operation operation;
  operation.mutable_put()->set_key(key);
  operation.mutable_put()->set_value(std::move(value));
  operation.mutable_put()->set_lease_id(lease_id);
  return operation;
}

etcd::Operation MakeBarrier() { return MakeDelete("/flockfork/barrier"); }

etcd::Operation MakeDelete(const std::string& key) {
  etcd::Operation operation;
  operation.mutable_delete_range()->set_key(key);
  return operation;
}

etcd::Operation MakePrefixDelete(const std::string& prefix) {
  etcd::Operation operation = MakeDelete(prefix);
  operation.mutable_delete_range()->set_range_end(GetPrefixEnd(prefix));
  return operation;
}

etcd::Comparison RequireRevision(const std::string& key, int64_t revision) {
  etcd::Comparison comparison;
  comparison.set_key(key);
  comparison.set_target(etcd::Comparison::MOD_REVISION);
  comparison.set_mod_revision(revision);
  return comparison;
}

etcd::Comparison RequireKey(const std::string& key) {
  etcd::Comparison comparison = RequireRevision(key, 0);
  comparison.set_relation(etcd::Comparison::GREATER);
  return comparison;
}

const etcd::KeyValue& GetFirstEntry(const etcd::TxnResponse& response, int index) {
  const etcd::RangeResponse& range = response.responses(index).range();
  return range.entries().empty() ? etcd::KeyValue::default_instance() : range.entries(0);
}

absl::StatusOr<std::vector<etcd::KeyValue>> ReadAllEntries(EtcdClient& etcd,
                                                           const std::string& prefix,
                                                           TimePoint deadline) {
  std::vector<etcd::KeyValue> entries;
  etcd::RangeRequest request = MakePrefixRead(prefix);
  request.set_limit(kEntriesPerPage);
  while (true) {
    FF_ASSIGN_OR_RETURN(etcd::RangeResponse page, etcd.ReadRange(request, deadline));
    std::ranges::move(*page.mutable_entries(), std::back_inserter(entries));
    if (!page.has_more()) return entries;
    request.set_key(entries.back().key() + '\0');
  }
}

absl::StatusOr<etcd::RangeResponse> ReadPrefixSnapshot(EtcdClient& etcd, const std::string& prefix,
                                                       int entries_per_page,
                                                       Duration page_timeout) {
  etcd::RangeRequest request = MakePrefixRead(prefix);
  request.set_limit(entries_per_page);
  FF_ASSIGN_OR_RETURN(auto snapshot, etcd.ReadRange(request, Clock::now() + page_timeout));
  request.set_revision(snapshot.header().revision());
  while (snapshot.has_more()) {
    request.set_key(snapshot.entries().rbegin()->key() + '\0');
    FF_ASSIGN_OR_RETURN(const auto page, etcd.ReadRange(request, Clock::now() + page_timeout));
    snapshot.mutable_entries()->MergeFrom(page.entries());
    snapshot.set_has_more(page.has_more());
  }
  return snapshot;
}

absl::StatusOr<bool> RunOperationIf(EtcdClient& etcd, etcd::Comparison condition,
                                    etcd::Operation operation, TimePoint deadline) {
  etcd::TxnRequest request;
  *request.add_comparisons() = std::move(condition);
  *request.add_on_success() = std::move(operation);
  FF_ASSIGN_OR_RETURN(const auto result, etcd.RunTransaction(request, deadline));
  return result.response.succeeded();
}

absl::StatusOr<std::vector<etcd::OperationResponse>> RunOperations(
    EtcdClient& etcd, std::vector<etcd::Operation> operations, TimePoint deadline) {
  std::vector<etcd::OperationResponse> responses;
  for (auto next = operations.begin(); next != operations.end();) {
    etcd::TxnRequest request;
    size_t size_bytes = 0;
    while (next != operations.end() && request.on_success_size() < kMaxTransactionOperations &&
           size_bytes < kFullTransactionBytes) {
      size_bytes += next->ByteSizeLong();
      *request.add_on_success() = std::move(*next++);
    }
    FF_ASSIGN_OR_RETURN(auto result, etcd.RunTransaction(request, deadline));
    std::ranges::move(*result.response.mutable_responses(), std::back_inserter(responses));
  }
  return responses;
}

}  // namespace flockfork
