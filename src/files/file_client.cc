#include "files/file_client.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <thread>

namespace flockfork {
namespace {

// A call's timeout doubles with each round, so a paused host costs little and a slow one succeeds.
constexpr Duration kFirstCallTimeout = 2s;
constexpr Duration kHolderCallTimeout = 5s;
constexpr Duration kPrefetchCallTimeout = 5s;
constexpr Duration kRoundInterval = 100ms;

bool NeedsBlock(const proto::FileAnswer& answer) {
  return answer.query().kind() == proto::FileQuery::BLOCK && answer.error_number() == 0;
}

bool IsPermanentError(const absl::Status& status) {
  return absl::IsDataLoss(status) || absl::IsOutOfRange(status);
}

}  // namespace

// Keeps other threads from asking for the same answers.
class FileClient::QueryClaim {
 public:
  explicit QueryClaim(FileClient& client) : client_(client) {}
  QueryClaim(const QueryClaim&) = delete;
  ~QueryClaim() {
    const absl::MutexLock lock(&client_.mutex_);
    for (const proto::FileQuery& query : queries_) client_.claimed_keys_.erase(GetQueryKey(query));
    client_.claim_released_.NotifyAll();
  }

  // Returns false if another thread still has `query` at `deadline`.
  bool AddQuery(const proto::FileQuery& query, TimePoint deadline = {}) {
    const std::string key = GetQueryKey(query);
    const absl::MutexLock lock(&client_.mutex_);
    const bool is_claimed = client_.claim_released_.WaitUntil(
        client_.mutex_, deadline, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(client_.mutex_) {
          return client_.claimed_keys_.insert(key).second;
        });
    if (is_claimed) queries_.push_back(query);
    return is_claimed;
  }

  const std::vector<proto::FileQuery>& GetQueries() const { return queries_; }

 private:
  FileClient& client_;
  std::vector<proto::FileQuery> queries_;
};

void FileClient::SetHosts(std::vector<proto::HostReference> hosts, bool asks_this_host) {
  absl::flat_hash_set<std::string> names;
  if (!asks_this_host) names.insert(options_.this_host.name());
  std::erase_if(hosts, [&](const auto& host) { return !names.insert(host.name()).second; });
  const absl::MutexLock lock(&mutex_);
  hosts_ = std::move(hosts);
}

std::vector<proto::HostReference> FileClient::ListHosts() const {
  const absl::MutexLock lock(&mutex_);
  std::vector<proto::HostReference> hosts = hosts_;
  std::stable_partition(hosts.begin(), hosts.end(), [this](const proto::HostReference& host) {
    mutex_.AssertHeld();
    return !silent_host_names_.contains(host.name());
  });
  return hosts;
}

void FileClient::RecordCall(const proto::HostReference& host, const absl::Status& status) {
  const absl::MutexLock lock(&mutex_);
  if (status.ok()) {
    silent_host_names_.erase(host.name());
  } else {
    silent_host_names_.insert(host.name());
  }
}

FilePeers::Call FileClient::MakeCall(const proto::HostReference& host, Duration timeout) const {
  return {host, Clock::now() + timeout, stop_source_.get_token()};
}

bool FileClient::HasResult(const proto::FileQuery& query) const {
  const proto::FileAnswer* const answer = answers_.FindAnswer(query);
  return answer != nullptr &&
         (!NeedsBlock(*answer) || options_.cache.HasBlock(options_.owner_uid, answer->digest()));
}

absl::StatusOr<FileClient::Result> FileClient::FindResult(const proto::FileQuery& query) const {
  if (const proto::FileAnswer* const answer = answers_.FindAnswer(query)) {
    if (!NeedsBlock(*answer)) return Result{answer};
    if (auto data = ReadCachedBlock(*answer)) return Result{answer, *std::move(data)};
  }
  return absl::NotFoundError("no host has it");
}

absl::StatusOr<FileClient::Result> FileClient::AcceptResult(const proto::FileQuery& query,
                                                            proto::FileResult& result) {
  FF_RETURN_IF_ERROR(GetResultStatus(result));
  FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const answer,
                      answers_.AddAnswer(std::move(*result.mutable_answer())));
  if (!result.has_data()) return FindResult(query);
  if (ComputeDigest(result.data()) != answer->digest()) {
    return absl::InternalError("a block has the wrong digest");
  }
  options_.cache.StoreBlock(options_.owner_uid, *answer, result.data());
  return Result{answer, std::move(*result.mutable_data())};
}

// Gives each result that names a holder its data. Returns the names of the holders that failed.
std::vector<std::string> FileClient::ReadFromHolders(proto::FileReply& reply) {
  std::map<std::string, std::vector<proto::FileResult*>> results_by_holder;
  for (proto::FileResult& result : *reply.mutable_results()) {
    if (result.has_holder()) results_by_holder[result.holder().name()].push_back(&result);
  }
  std::vector<std::string> failed_names;
  for (const auto& [name, results] : results_by_holder) {
    proto::CachedBlocksRequest request;
    request.set_owner_uid(options_.owner_uid);
    for (const proto::FileResult* result : results) request.add_digests(result->answer().digest());
    auto blocks = options_.peers.ReadCachedBlocks(
        MakeCall(results.front()->holder(), kHolderCallTimeout), request);
    if (!blocks.ok() || blocks->blocks_size() != request.digests_size()) {
      failed_names.push_back(name);
      continue;
    }
    for (int index = 0; proto::FileResult* const result : results) {
      result->set_data(std::move(*blocks->mutable_blocks(index++)));
    }
  }
  return failed_names;
}

// A block comes from the cheapest source that works: this host's cache, a holder, another holder,
// or `host`.
absl::StatusOr<FileClient::Results> FileClient::AskHost(
    const proto::HostReference& host, const std::vector<proto::FileQuery>& queries,
    Duration timeout) {
  enum class Source { kCache, kHolder, kHost };
  Results results(queries.size());
  std::vector<size_t> indexes(queries.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  proto::FileRequest request;
  request.set_generation_id(options_.generation_id);
  *request.mutable_requester() = options_.this_host;
  for (const Source source : {Source::kCache, Source::kHolder, Source::kHolder, Source::kHost}) {
    if (indexes.empty()) break;
    request.clear_items();
    request.set_accepts_holders(source != Source::kHost);
    for (const size_t index : indexes) {
      proto::FileRequest::Item& item = *request.add_items();
      *item.mutable_query() = queries[index];
      item.set_needs_data(source != Source::kCache ||
                          !options_.cache.IsLikelyCached(options_.owner_uid, queries[index]));
    }
    auto reply = options_.peers.AnswerQueries(MakeCall(host, timeout), request);
    RecordCall(host, reply.status());
    FF_RETURN_IF_ERROR(reply.status());
    if (reply->results_size() != request.items_size()) {
      return absl::InternalError("the reply has the wrong number of results");
    }
    request.clear_failed_holder_names();
    for (std::string& name : ReadFromHolders(*reply)) {
      request.add_failed_holder_names(std::move(name));
    }
    for (int result_index = 0; const size_t index : std::exchange(indexes, {})) {
      proto::FileResult& result = *reply->mutable_results(result_index++);
      results[index] = AcceptResult(queries[index], result);
      if (!results[index].ok() && result.status_code() == 0) indexes.push_back(index);
    }
  }
  return results;
}

absl::StatusOr<FileClient::Result> FileClient::FetchResult(const proto::FileQuery& query,
                                                           const CancellationCheck& is_cancelled) {
  const TimePoint deadline = Clock::now() + options_.source_timeout;
  absl::Status last_error = absl::NotFoundError("no host has it");
  for (Duration timeout = kFirstCallTimeout; Clock::now() < deadline;) {
    const TimePoint next_round_time = Clock::now() + kRoundInterval;
    if (QueryClaim claim(*this); claim.AddQuery(query, next_round_time)) {
      if (auto result = FindResult(query); result.ok()) return result;
      // Even after a change on the parent's host, another host can have the earlier bytes.
      for (const proto::HostReference& host : ListHosts()) {
        auto results =
            AskHost(host, claim.GetQueries(), std::min(timeout, deadline - Clock::now()));
        if (results.ok() && results->front().ok()) return std::move(results->front());
        const absl::Status error = results.ok() ? results->front().status() : results.status();
        if (IsPermanentError(last_error) || absl::IsNotFound(error)) continue;
        last_error = IsPermanentError(error) ? error : AddContext(error, host.name());
        if (absl::IsDeadlineExceeded(error) && (Clock::now() >= deadline || is_cancelled())) break;
      }
      if (IsPermanentError(last_error)) return last_error;
      timeout = std::min(2 * timeout, options_.source_timeout);
    }
    if (stop_source_.stop_requested() || is_cancelled()) return absl::CancelledError();
    std::this_thread::sleep_until(next_round_time);
  }
  return absl::UnavailableError(
      absl::StrFormat("%s of the parent's host has not arrived for %.0f s (%s)", query.path(),
                      ToSeconds(options_.source_timeout), last_error.message()));
}

bool FileClient::PrefetchResults(const std::vector<proto::FileQuery>& queries) {
  QueryClaim claim(*this);
  for (const proto::FileQuery& query : queries) {
    if (!HasResult(query)) claim.AddQuery(query);
  }
  if (claim.GetQueries().empty()) return true;
  for (const proto::HostReference& host : ListHosts()) {
    if (AskHost(host, claim.GetQueries(), kPrefetchCallTimeout).ok()) return true;
  }
  return false;
}

void FileClient::WaitForQueries(const std::vector<proto::FileQuery>& queries) {
  const TimePoint deadline = Clock::now() + kRoundInterval;
  for (const proto::FileQuery& query : queries) {
    if (!HasResult(query)) QueryClaim(*this).AddQuery(query, deadline);
  }
}

absl::Status FileClient::CopyAnswerLog(TimePoint deadline) {
  proto::AnswerLogRequest request;
  request.set_generation_id(options_.generation_id);
  for (const proto::HostReference& host : ListHosts()) {
    if (Clock::now() >= deadline) break;
    {
      const absl::MutexLock lock(&mutex_);
      request.set_first_index(log_indexes_by_incarnation_[host.incarnation()]);
    }
    auto reply = options_.peers.ReadAnswerLog(
        MakeCall(host, std::min(kFirstCallTimeout, deadline - Clock::now())), request);
    RecordCall(host, reply.status());
    if (!reply.ok()) continue;
    for (proto::FileAnswer& answer : *reply->mutable_answers()) {
      FF_RETURN_IF_ERROR(answers_.AddAnswer(std::move(answer)).status());
    }
    const absl::MutexLock lock(&mutex_);
    log_indexes_by_incarnation_[host.incarnation()] = request.first_index() + reply->answers_size();
    return absl::OkStatus();
  }
  return absl::UnavailableError("no host of the fork answers");
}

}  // namespace flockfork
