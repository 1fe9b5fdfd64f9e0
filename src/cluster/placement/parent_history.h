#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <list>
#include <memory>
#include <span>
#include <string>

#include "base/step_thread.h"
#include "cluster/guest_process.h"
#include "proto/image.pb.h"
#include "proto/records.pb.h"

namespace flockfork {

class PageOrigins;

// Returns whether an idle snapshot of process `pid` could make an allocation fail: less than an
// eighth of one of its memory limits is available, or the kernel does not overcommit.
// `root_directory` contains proc and sys.
bool IsUnderMemoryPressure(pid_t pid, const std::filesystem::path& root_directory);

struct ParentHistoryOptions {
  Duration idle_timeout = 30min;
  size_t max_parent_count = 32;
  std::filesystem::path root_directory = "/";  // For IsUnderMemoryPressure.
};

// The recent generations of each process that forks on this host, and the hosts that got them.
// Retains the newest snapshot process of each parent, for comparison with the next one, until the
// parent exits, executes another program, is under memory pressure or has not forked for
// `idle_timeout`. Affects speed only. Thread-safe.
class ParentHistory {
 public:
  static constexpr size_t kMaxBaseCount = 9;
  static constexpr size_t kMaxRunCount = 32768;  // In all bases together: about 400 KB.

  explicit ParentHistory(ParentHistoryOptions options = {});
  ~ParentHistory();

  // Records a generation of `parent`, and describes it against the earlier ones. That takes at most
  // about a quarter of the time until `fork_deadline`.
  proto::ImageDelta AddGeneration(const GuestProcess& parent, const std::string& generation_id,
                                  std::shared_ptr<const PageOrigins> origins,
                                  TimePoint fork_deadline = TimePoint::max());

  void RemoveParent(const GuestProcess& parent);

  // Records that `hosts` have opened the generation. Ignores an unknown `generation_id`.
  void AddHosts(const std::string& generation_id, std::span<const proto::HostReference> hosts);

  // Both return the incarnations of the hosts that have opened a recent generation of the parent.
  absl::flat_hash_set<uint64_t> ListRecentHosts(const GuestProcess& parent) const;
  absl::flat_hash_set<uint64_t> ListRecentHosts(const std::string& generation_id) const;

 private:
  struct RetainedGeneration;
  struct Parent;

  TimePoint RemoveExpiredParents();

  const ParentHistoryOptions options_;
  mutable absl::Mutex mutex_;
  std::list<Parent> parents_ ABSL_GUARDED_BY(mutex_);  // The most recent fork comes first.
  StepThread thread_;
};

}  // namespace flockfork
