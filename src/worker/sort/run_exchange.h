#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <set>

#include "flockfork.h"
#include "proto/map_task.pb.h"
#include "worker/sort/range_fetch.h"
#include "worker/sort/run_file.h"
#include "worker/sort/send_scheduler.h"

namespace flockfork {

// Serves this worker's runs to the other clones, and fetches theirs, with member messages.
// Thread-safe.
class RunExchange {
 public:
  // Returns the instance of this process. The first call creates it, and it is never destroyed.
  static absl::StatusOr<RunExchange*> GetInstance(ff_cluster* cluster);

  int GetRunFileFd() const { return run_file_.GetFd(); }
  uint64_t GetRunFileId() const { return run_file_.GetFileId(); }

  // Returns Cancelled once the task `task_id` is redundant. Does not wait again for a file that
  // an earlier request of the same round has found lost.
  absl::StatusOr<FetchedRange> FetchRange(const proto::RangeRequest& request, uint64_t task_id);

 private:
  RunExchange(ff_cluster* cluster, RunFile run_file)
      : cluster_(cluster), run_file_(std::move(run_file)) {}

  absl::StatusOr<FetchedRange> FetchSlices(const proto::RangeRequest& request, uint64_t task_id);
  absl::Status CopyOwnSlices(RangeFetch& fetch, const std::vector<RunSlice>& slices) const;
  [[noreturn]] void ReceiveMessages();
  void HandleMessage(uint32_t clone_id, std::string_view message);
  // Returns whether another chunk follows.
  bool SendChunk(uint32_t clone_id, proto::RunTransfer& header, SliceReader& reader);
  absl::Status SendMessage(uint32_t clone_id, const proto::RunTransfer& header,
                           std::string_view body);
  std::shared_ptr<RangeFetch> FindFetch(uint64_t fetch_id);
  void SetFetch(uint64_t fetch_id, std::shared_ptr<RangeFetch> fetch);  // Null removes it.

  ff_cluster* const cluster_;
  const RunFile run_file_;
  SendScheduler send_scheduler_;
  absl::Mutex mutex_;
  std::map<uint64_t, std::shared_ptr<RangeFetch>> fetches_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, std::set<uint64_t>> lost_file_ids_by_round_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
