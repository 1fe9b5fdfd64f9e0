#pragma once

#include <atomic>
#include <stop_token>
#include <thread>

#include "maintenance/host_context.h"

namespace flockfork {

// Background maintenance. Every daemon audits its own disk and releases idle memory. One daemon,
// elected through etcd, also ends abandoned forks, repairs replicas and applies retention. Each
// change is a compare-and-swap or a deletion that no later state can make wrong, so two janitors at
// once only waste work.
class Janitor {
 public:
  Janitor(const HostContext& context, const RetentionRule& retention_rule,
          JanitorDuties duties = {});

 private:
  void RunHostDuties(const std::stop_token& stop_token);
  void UpdateRole();
  // Returns false if other hosts are up, and none of several answers. After a failed repair,
  // all of them must answer.
  bool CanReachOtherHost();

  const HostContext context_;
  const RetentionRule retention_rule_;
  const JanitorDuties duties_;
  std::string reachable_host_name_;  // The last that has answered.
  TimePoint next_candidacy_time_;
  std::atomic<bool> has_repair_failed_ = false;
  // Separate threads, so that a long copy does not delay the end of an abandoned fork.
  std::vector<std::jthread> pool_duty_threads_;
  std::jthread host_thread_;
};

}  // namespace flockfork
