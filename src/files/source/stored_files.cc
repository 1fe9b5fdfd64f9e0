#include "files/source/stored_files.h"

#include <algorithm>
#include <filesystem>

namespace flockfork {

// An INDEX gives the absent names of a small directory, and this those of a large one.
bool StoredFiles::IsAbsentFromListing(const proto::FileQuery& query) const {
  const std::filesystem::path path = query.path();
  if (query.kind() != proto::FileQuery::ATTRIBUTES || !path.has_filename()) return false;
  proto::FileQuery listing_query = query;
  listing_query.set_kind(proto::FileQuery::LISTING);
  listing_query.set_path(path.parent_path());
  const auto entry = results_.find(listing_query.SerializeAsString());
  if (entry == results_.end()) return false;
  const proto::FileAnswer& listing = entry->second.result.answer();
  return listing.is_exhaustive() &&
         !std::ranges::binary_search(listing.entries(), path.filename().native(), {},
                                     &proto::FileAnswer::Entry::name);
}

absl::StatusOr<proto::FileResult> StoredFiles::AnswerQuery(const proto::FileQuery& query) {
  {
    const absl::MutexLock lock(&mutex_);
    const auto entry = results_.find(query.SerializeAsString());
    if (entry != results_.end()) return entry->second.result;
    if (IsAbsentFromListing(query)) {
      proto::FileResult result;
      *result.mutable_answer()->mutable_query() = query;
      result.mutable_answer()->set_error_number(ENOENT);
      return result;
    }
  }
  FF_ASSIGN_OR_RETURN(proto::FileResult result, ask_origin_(query));
  *result.mutable_answer()->mutable_query() = query;
  if (AddResult(result, /*is_stored=*/false)) on_addition_();
  return result;
}

bool StoredFiles::HasResult(const proto::FileQuery& query) const {
  const absl::MutexLock lock(&mutex_);
  return results_.contains(query.SerializeAsString()) || IsAbsentFromListing(query);
}

bool StoredFiles::AddResult(const proto::FileResult& result, bool is_stored) {
  // A large file must not displace the names and the small files that later tasks need.
  const bool is_large_file =
      result.has_data() && result.answer().query().expected_version().size_bytes() > kMaxBytes / 4;
  const size_t result_bytes = result.ByteSizeLong();
  const absl::MutexLock lock(&mutex_);
  if (!is_stored && size_bytes_ + result_bytes > (is_large_file ? kMaxBytes / 2 : kMaxBytes)) {
    return false;
  }
  const auto [position, is_new] = results_.try_emplace(result.answer().query().SerializeAsString());
  Entry& entry = position->second;
  if (!is_new && (entry.is_stored || !is_stored)) return false;
  size_bytes_ += result_bytes - entry.result.ByteSizeLong();
  entry = {result, is_stored};
  return true;
}

void StoredFiles::AddResults(const proto::FileReply& results) {
  for (const proto::FileResult& result : results.results()) AddResult(result, /*is_stored=*/true);
}

proto::FileReply StoredFiles::ListResults() const {
  proto::FileReply results;
  const absl::MutexLock lock(&mutex_);
  for (const auto& [key, entry] : results_) *results.add_results() = entry.result;
  return results;
}

}  // namespace flockfork
