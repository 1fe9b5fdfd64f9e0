#include "files/source/stored_files.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

bool ExistedAt(const proto::FileAttributes& attributes, int64_t time_ns) {
  const int64_t birth_time_ns = attributes.version().birth_time_ns();
  return !attributes.has_changed() || (birth_time_ns != 0 && birth_time_ns < time_ns);
}

// `Holder` is a FileAnswer or one of its entries.
template <typename Holder>
bool HasBetterAttributes(const Holder& current, const Holder& stored, int64_t fork_time_ns) {
  const proto::FileAttributes& attributes = current.attributes();
  if (!current.has_attributes()) return false;
  if (!stored.has_attributes()) return ExistedAt(attributes, fork_time_ns);
  return attributes.is_readable() && !stored.attributes().is_readable() &&
         (!attributes.has_changed() || stored.attributes().has_changed());
}

// Returns whether `stored` has changed.
bool MergeResult(const proto::FileResult& current, int64_t fork_time_ns,
                 proto::FileResult& stored) {
  const proto::FileAnswer& answer = current.answer();
  if (answer.error_number() != 0) return false;
  if (answer.has_attributes() ? HasBetterAttributes(answer, stored.answer(), fork_time_ns)
                              : stored.answer().error_number() != 0) {
    stored = current;
    return true;
  }
  auto& entries = *stored.mutable_answer()->mutable_entries();
  bool has_changed = false;
  for (const proto::FileAnswer::Entry& entry : answer.entries()) {
    const auto position =
        std::partition_point(entries.begin(), entries.end(),
                             [&](const auto& other) { return other.name() < entry.name(); });
    const bool is_stored = position != entries.end() && position->name() == entry.name();
    if (!HasBetterAttributes(entry, is_stored ? *position : proto::FileAnswer::Entry(),
                             fork_time_ns)) {
      continue;
    }
    has_changed = true;
    const auto index = static_cast<int>(position - entries.begin());
    if (!is_stored) {
      entries.Add();
      std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1,
                  entries.pointer_end());
    }
    entries[index] = entry;
  }
  return has_changed;
}

}  // namespace

absl::StatusOr<proto::FileResult> StoredFiles::AnswerQuery(const proto::FileQuery& query) {
  {
    absl::ReleasableMutexLock lock(&mutex_);
    if (const auto entry = results_.find(query.SerializeAsString()); entry != results_.end()) {
      proto::FileResult result = entry->second.result;
      const bool needs_refresh =
          !entry->second.is_final && used_queries_.try_emplace(entry->first, query).second;
      lock.Release();
      if (needs_refresh) on_use_();
      return result;
    }
  }
  FF_ASSIGN_OR_RETURN(proto::FileResult result, ask_origin_(query));
  *result.mutable_answer()->mutable_query() = query;
  {
    const absl::MutexLock lock(&mutex_);
    has_change_ |= AddResult(result, /*is_final=*/false);
  }
  on_use_();
  return result;
}

bool StoredFiles::TakeChange() {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(has_change_, false);
}

void StoredFiles::RefreshUsedResults(int64_t fork_time_ns, const std::stop_token& stop_token) {
  absl::ReleasableMutexLock list_lock(&mutex_);
  const auto queries = std::exchange(used_queries_, {});
  list_lock.Release();
  for (const auto& [key, query] : queries) {
    if (stop_token.stop_requested()) return;
    absl::StatusOr<proto::FileResult> current = ask_origin_(query);
    if (absl::IsUnavailable(current.status())) return;
    if (!current.ok()) continue;
    *current->mutable_answer()->mutable_query() = query;
    const absl::MutexLock lock(&mutex_);
    if (size_bytes_ + current->ByteSizeLong() > kMaxBytes) continue;
    proto::FileResult& stored = results_.at(key).result;
    size_bytes_ -= stored.ByteSizeLong();
    has_change_ |= MergeResult(*current, fork_time_ns, stored);
    size_bytes_ += stored.ByteSizeLong();
  }
}

bool StoredFiles::AddResult(const proto::FileResult& result, bool is_final) {
  // A large file must not displace the names and the small files that later tasks need.
  const bool is_large_file =
      result.has_data() && result.answer().query().expected_version().size_bytes() > kMaxBytes / 4;
  const size_t result_bytes = result.ByteSizeLong();
  if (size_bytes_ + result_bytes > (is_large_file ? kMaxBytes / 2 : kMaxBytes) ||
      !results_
           .try_emplace(result.answer().query().SerializeAsString(),
                        Entry{result, is_final || result.has_data()})
           .second) {
    return false;
  }
  size_bytes_ += result_bytes;
  return true;
}

void StoredFiles::AddResults(const proto::FileReply& results, bool are_final) {
  const absl::MutexLock lock(&mutex_);
  for (const proto::FileResult& result : results.results()) AddResult(result, are_final);
}

proto::FileReply StoredFiles::ListResults() const {
  proto::FileReply results;
  const absl::MutexLock lock(&mutex_);
  for (const auto& [key, entry] : results_) *results.add_results() = entry.result;
  return results;
}

}  // namespace flockfork
