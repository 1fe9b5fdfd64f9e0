#pragma once

#include <map>
#include <set>

#include "job_output/output_io.h"

namespace flockfork {

// A task whose file can be lost.
struct Producer {
  enum State : uint8_t { kMissing, kRunning, kAvailable };

  State state = kMissing;
  SharedSummary summary;  // Of its last successful run.
};

// The files that one failure has shown to be lost.
struct Loss {
  std::set<uint64_t> file_ids;
  std::set<std::string> hosts;

  bool Affects(const Producer& producer) const;
};

// Decides what failed reads of job files mean. Its clock counts results and losses.
class LossTracker {
 public:
  static constexpr uint64_t kInitialTimeoutMs = 3000;

  explicit LossTracker(OutputIo& io) : io_(io) {}

  uint64_t GetTime() const { return time_; }
  void RecordResult(Producer& producer, SharedSummary summary);

  // Takes the failure of an operation that began at `start_time`. If two hosts with workers keep
  // failing to reach each other, it excludes the workers of one.
  Loss RecordFailure(const proto::TaskSummary& report, uint64_t start_time);

 private:
  struct Host {
    uint64_t loss_time = 0;  // When it was last given up, or 0.
    uint64_t result_time = 0;
    std::set<std::string> unreachable_peers;
    std::set<uint64_t> worker_ids;
  };

  // Adds the hosts that must leave the job to `loss`. Returns whether `report` is new evidence.
  bool RecordSeparation(const proto::TaskSummary& report, uint64_t start_time, Loss& loss);

  OutputIo& io_;
  uint64_t separation_time_ = 0;  // When RecordSeparation last returned true, or 0.
  uint64_t time_ = 0;
  uint64_t recovery_count_ = 0;
  uint64_t timeout_ms_ = kInitialTimeoutMs;
  std::map<std::string, Host> hosts_;
  std::set<uint64_t> excluded_worker_ids_;
};

}  // namespace flockfork
