#include "store/etcd/response_check.h"

#include <algorithm>

#include "store/etcd/etcd_requests.h"

namespace flockfork {
namespace {

bool IsSameEntry(const etcd::KeyValue& left, const etcd::KeyValue& right) {
  return left.key() == right.key() && left.value() == right.value() &&
         left.mod_revision() == right.mod_revision() && left.lease_id() == right.lease_id();
}

// All comparisons have the target MOD_REVISION.
bool EvaluateComparison(const etcd::Comparison& comparison, int64_t mod_revision) {
  switch (comparison.relation()) {
    case etcd::Comparison::GREATER:
      return mod_revision > comparison.mod_revision();
    case etcd::Comparison::LESS:
      return mod_revision < comparison.mod_revision();
    default:
      return mod_revision == comparison.mod_revision();
  }
}

}  // namespace

ResponseCheck::ResponseCheck(const etcd::RangeRequest& request, const etcd::RangeResponse& response)
    : revision_(response.header().revision()),
      reads_{{.request = request, .response = &response}} {}

ResponseCheck::ResponseCheck(const etcd::TxnRequest& request, const etcd::TxnResponse& response)
    : revision_(response.header().revision()) {
  const auto& operations = response.succeeded() ? request.on_success() : request.on_failure();
  bool has_later_write = false;
  for (int index = std::min(operations.size(), response.responses_size()) - 1; index >= 0;
       --index) {
    const etcd::Operation& operation = operations[index];
    if (operation.has_put()) {  // One put proves that the whole branch has run.
      reads_.push_back({.request = MakeKeyRead(operation.put().key()), .put = &operation.put()});
      return;
    }
    if (operation.has_delete_range()) {
      reads_.push_back({.request = MakeKeyRead(operation.delete_range().key())});
      reads_.back().request.set_range_end(operation.delete_range().range_end());
      has_later_write = true;
    } else if (!has_later_write) {
      reads_.push_back(
          {.request = operation.range(), .response = &response.responses(index).range()});
    }
  }
  if (has_later_write) return;
  for (const etcd::Comparison& comparison : request.comparisons()) {
    reads_.push_back({.request = MakeKeyRead(comparison.key()), .comparison = &comparison});
    reads_.back().request.set_keys_only(true);
  }
  should_comparisons_hold_ = response.succeeded();
}

etcd::TxnRequest ResponseCheck::MakeRequest(bool is_serializable) const {
  etcd::TxnRequest request;
  for (const Read& read : reads_) {
    etcd::RangeRequest& range = *request.add_on_success()->mutable_range() = read.request;
    range.set_serializable(is_serializable);
    if (range.revision() == 0) range.set_revision(revision_);
  }
  return request;
}

bool ResponseCheck::IsConfirmedBy(const etcd::TxnResponse& response) const {
  if (response.responses_size() != std::ssize(reads_)) return false;
  bool do_comparisons_hold = true;
  for (int index = 0; index < response.responses_size(); ++index) {
    if (const Read& read = reads_[index]; read.comparison != nullptr) {
      do_comparisons_hold =
          do_comparisons_hold &&
          EvaluateComparison(*read.comparison, GetFirstEntry(response, index).mod_revision());
    } else if (!IsExpected(read, response.responses(index).range())) {
      return false;
    }
  }
  return do_comparisons_hold == should_comparisons_hold_;
}

bool ResponseCheck::IsExpected(const Read& read, const etcd::RangeResponse& range) const {
  if (read.put != nullptr) {
    return range.entries_size() == 1 && range.entries(0).mod_revision() == revision_ &&
           range.entries(0).value() == read.put->value();
  }
  if (read.response == nullptr) return range.entries().empty();
  return std::ranges::equal(range.entries(), read.response->entries(), IsSameEntry) &&
         range.has_more() == read.response->has_more() &&
         (!read.request.count_only() || range.count() == read.response->count());
}

}  // namespace flockfork
