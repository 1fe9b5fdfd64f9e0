#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/condition_variable.h"
#include "files/answer_table.h"
#include "files/block_cache.h"

namespace flockfork {

// The calls of proto/file_service.proto. Thread-safe.
class FilePeers {
 public:
  struct Call {
    const proto::HostReference& host;
    TimePoint deadline;
    std::stop_token stop_token;
  };

  virtual ~FilePeers() = default;
  virtual absl::StatusOr<proto::FileReply> AnswerQueries(const Call& call,
                                                         const proto::FileRequest& request) = 0;
  virtual absl::StatusOr<proto::AnswerLogReply> ReadAnswerLog(
      const Call& call, const proto::AnswerLogRequest& request) = 0;
  virtual absl::StatusOr<proto::CachedBlocksReply> ReadCachedBlocks(
      const Call& call, const proto::CachedBlocksRequest& request) = 0;
};

// Fetches the answers and blocks of one generation from the other hosts of its fork. Thread-safe.
class FileClient {
 public:
  struct Options {
    FilePeers& peers;
    BlockCache& cache;
    proto::HostReference this_host;
    std::string generation_id;
    uid_t owner_uid = 0;
    Duration source_timeout{};
  };
  struct Result {
    const proto::FileAnswer* answer = nullptr;
    std::string data;  // Of a block.
  };
  // Is called after each failed round of calls, and ends the fetch by returning true.
  using CancellationCheck = std::function<bool()>;

  explicit FileClient(Options options) : options_(std::move(options)) {}

  // Sets the hosts to ask, in this order. Does not block.
  void SetHosts(std::vector<proto::HostReference> hosts, bool asks_this_host);
  // Makes all current and later fetches fail.
  void StopFetching() { stop_source_.request_stop(); }

  uid_t GetOwnerUid() const { return options_.owner_uid; }
  const AnswerTable& GetAnswers() const { return answers_; }
  // Returns part of the block of `answer` if this host has it.
  std::optional<std::string> ReadCachedBlock(const proto::FileAnswer& answer, uint64_t offset = 0,
                                             uint64_t max_bytes = UINT64_MAX) const {
    return options_.cache.ReadBlock(options_.owner_uid, answer.digest(), offset, max_bytes);
  }
  // Returns NotFound unless this host has the answer, and its block if there is one.
  absl::StatusOr<Result> FindResult(const proto::FileQuery& query) const;

  // Waits until some host has answered `query`.
  //   DataLoss     the file has changed since the fork
  //   Unavailable  no host has answered for the source timeout
  absl::StatusOr<Result> FetchResult(const proto::FileQuery& query,
                                     const CancellationCheck& is_cancelled);
  // Asks the first host that answers, once. Returns false if none does.
  bool PrefetchResults(const std::vector<proto::FileQuery>& queries);
  // Waits briefly while other threads ask for `queries`.
  void WaitForQueries(const std::vector<proto::FileQuery>& queries);

  // Copies the next part of the answers of the first host that replies.
  absl::Status CopyAnswerLog(TimePoint deadline);

 private:
  using Results = std::vector<absl::StatusOr<Result>>;
  class QueryClaim;

  std::vector<proto::HostReference> ListHosts() const;
  void RecordCall(const proto::HostReference& host, const absl::Status& status);
  FilePeers::Call MakeCall(const proto::HostReference& host, Duration timeout) const;
  bool HasResult(const proto::FileQuery& query) const;
  absl::StatusOr<Result> AcceptResult(const proto::FileQuery& query, proto::FileResult& result);
  std::vector<std::string> ReadFromHolders(proto::FileReply& reply);
  absl::StatusOr<Results> AskHost(const proto::HostReference& host,
                                  const std::vector<proto::FileQuery>& queries, Duration timeout);

  const Options options_;
  AnswerTable answers_;
  std::stop_source stop_source_;

  mutable absl::Mutex mutex_;
  ConditionVariable claim_released_;
  absl::flat_hash_set<std::string> claimed_keys_ ABSL_GUARDED_BY(mutex_);  // Of queries in flight.
  std::vector<proto::HostReference> hosts_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::string> silent_host_names_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, uint64_t> log_indexes_by_incarnation_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
