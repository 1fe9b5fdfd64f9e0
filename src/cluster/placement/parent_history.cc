#include "cluster/placement/parent_history.h"

#include <algorithm>
#include <deque>

#include "base/text_file.h"
#include "checkpoint/delta/page_origins.h"
#include "paging/cache/indirect_delta.h"
#include "system/available_memory.h"

namespace flockfork {
namespace {

constexpr Duration kExpiryCheckInterval = 100ms;

struct BaseGeneration {
  std::string generation_id;
  EqualRuns equal_runs;
};

struct GenerationHosts {
  std::string generation_id;
  std::vector<uint64_t> incarnations;
};

proto::ImageDelta EncodeDelta(std::span<const BaseGeneration> bases) {
  proto::ImageDelta delta;
  for (const BaseGeneration& base : bases) {
    *delta.add_bases() = EncodeDeltaBase(base.generation_id, base.equal_runs);
  }
  return delta;
}

uint64_t CountEqualPages(const BaseGeneration& base) {
  uint64_t page_count = 0;
  for (const EqualRun& run : base.equal_runs) page_count += run.page_count;
  return page_count;
}

// The oldest base stays while it is nearly as good as the next. It is then common to a long series
// of generations, and a host can relate any two of them. See DeriveIndirectDelta.
void RemoveSurplusBase(std::vector<BaseGeneration>& bases) {
  if (bases.size() <= ParentHistory::kMaxBaseCount) return;
  const uint64_t page_count = CountEqualPages(bases.end()[-2]);
  const bool keeps_oldest = CountEqualPages(bases.back()) >= page_count - page_count / 64;
  bases.erase(bases.end() - (keeps_oldest ? 2 : 1));
}

auto FindParent(auto& parents, const auto& key) {
  return std::ranges::find_if(parents, [&](const auto& parent) { return parent.MatchesKey(key); });
}

absl::flat_hash_set<uint64_t> CollectHosts(const auto& parents, const auto& key) {
  absl::flat_hash_set<uint64_t> incarnations;
  if (const auto parent = FindParent(parents, key); parent != parents.end()) {
    for (const GenerationHosts& generation : parent->generations) {
      incarnations.insert(generation.incarnations.begin(), generation.incarnations.end());
    }
  }
  return incarnations;
}

}  // namespace

bool IsUnderMemoryPressure(pid_t pid, const std::filesystem::path& root_directory) {
  constexpr char kStrictOvercommitMode[] = "2\n";
  const auto is_short = [](MemoryLimit limit) {
    return limit.available_bytes < limit.limit_bytes / 8;
  };
  return ReadTextFile(root_directory / "proc/sys/vm/overcommit_memory").value_or("") ==
             kStrictOvercommitMode ||
         std::ranges::any_of(ReadMemoryLimits(pid, root_directory), is_short);
}

struct ParentHistory::RetainedGeneration {
  // Returns the bases of a later generation.
  std::vector<BaseGeneration> DescribeSuccessor(const PageOrigins& successor,
                                                TimePoint deadline) const {
    std::vector<BaseGeneration> successor_bases;
    size_t remaining_run_count = kMaxRunCount;
    const auto add_base = [&](const std::string& base_id, EqualRuns runs) {
      KeepLongestRuns(runs, remaining_run_count);
      if (runs.empty()) return;
      remaining_run_count -= runs.size();
      successor_bases.push_back({base_id, std::move(runs)});
    };
    const EqualRuns runs = successor.FindEqualRuns(*origins, deadline);
    add_base(generation_id, runs);
    for (const BaseGeneration& base : bases) {
      add_base(base.generation_id, ComposeRuns(runs, base.equal_runs));
    }
    RemoveSurplusBase(successor_bases);
    return successor_bases;
  }

  bool HasExpired(const ParentHistoryOptions& options) const {
    PageMapEntry entry;
    return Clock::now() - fork_time > options.idle_timeout ||
           !parent_page_map.ReadEntries(/*address=*/0, {&entry, 1}).ok() ||
           IsUnderMemoryPressure(parent.pid, options.root_directory);
  }

  GuestProcess parent;
  PageMap parent_page_map;  // Becomes unreadable at the parent's exit or execve(2).
  std::string generation_id;
  std::shared_ptr<const PageOrigins> origins;
  std::vector<BaseGeneration> bases;
  TimePoint fork_time = Clock::now();
};

struct ParentHistory::Parent {
  bool MatchesKey(const GuestProcess& process) const {
    return process.uid == retained->parent.uid && process.IsSameProcess(retained->parent);
  }
  bool MatchesKey(const std::string& generation_id) const {
    return std::ranges::count(generations, generation_id, &GenerationHosts::generation_id) > 0;
  }

  std::shared_ptr<const RetainedGeneration> retained;
  std::deque<GenerationHosts> generations;  // Newest first.
};

ParentHistory::ParentHistory(ParentHistoryOptions options)
    : options_(std::move(options)),
      thread_("ff-history", [this] { return RemoveExpiredParents(); }) {}

ParentHistory::~ParentHistory() = default;

proto::ImageDelta ParentHistory::AddGeneration(const GuestProcess& parent,
                                               const std::string& generation_id,
                                               std::shared_ptr<const PageOrigins> origins,
                                               TimePoint fork_deadline) {
  // Hosts find the pages that are not compared by then through their digests, while clones run.
  constexpr Duration kMaxCompareDuration = 3s;
  const TimePoint deadline =
      Clock::now() + std::min<Duration>((fork_deadline - Clock::now()) / 4, kMaxCompareDuration);
  absl::StatusOr<PageMap> parent_page_map = PageMap::Open(parent.pid);
  if (!parent_page_map.ok() || !parent.CheckIsRunning().ok()) return {};
  std::shared_ptr<const RetainedGeneration> previous;
  {
    const absl::MutexLock lock(&mutex_);
    const auto entry = FindParent(parents_, parent);
    if (entry != parents_.end()) previous = entry->retained;
  }
  std::vector<BaseGeneration> bases;
  if (previous != nullptr) bases = previous->DescribeSuccessor(*origins, deadline);
  proto::ImageDelta delta = EncodeDelta(bases);

  const absl::MutexLock lock(&mutex_);
  if (const auto entry = FindParent(parents_, parent); entry != parents_.end()) {
    parents_.splice(parents_.begin(), parents_, entry);
  } else {
    parents_.emplace_front();
  }
  Parent& entry = parents_.front();
  entry.retained = std::make_shared<RetainedGeneration>(RetainedGeneration{
      parent, *std::move(parent_page_map), generation_id, std::move(origins), std::move(bases)});
  entry.generations.push_front({generation_id});
  if (entry.generations.size() > kMaxBaseCount) entry.generations.pop_back();
  if (parents_.size() > options_.max_parent_count) parents_.pop_back();
  thread_.RequestStep();
  return delta;
}

void ParentHistory::RemoveParent(const GuestProcess& parent) {
  const absl::MutexLock lock(&mutex_);
  parents_.remove_if([&](const Parent& entry) { return entry.MatchesKey(parent); });
}

void ParentHistory::AddHosts(const std::string& generation_id,
                             std::span<const proto::HostReference> hosts) {
  const absl::MutexLock lock(&mutex_);
  const auto parent = FindParent(parents_, generation_id);
  if (parent == parents_.end()) return;
  GenerationHosts& generation =
      *std::ranges::find(parent->generations, generation_id, &GenerationHosts::generation_id);
  for (const auto& host : hosts) generation.incarnations.push_back(host.incarnation());
}

absl::flat_hash_set<uint64_t> ParentHistory::ListRecentHosts(const GuestProcess& parent) const {
  const absl::MutexLock lock(&mutex_);
  return CollectHosts(parents_, parent);
}

absl::flat_hash_set<uint64_t> ParentHistory::ListRecentHosts(
    const std::string& generation_id) const {
  const absl::MutexLock lock(&mutex_);
  return CollectHosts(parents_, generation_id);
}

TimePoint ParentHistory::RemoveExpiredParents() {
  std::vector<std::shared_ptr<const RetainedGeneration>> generations;
  {
    const absl::MutexLock lock(&mutex_);
    for (const Parent& parent : parents_) generations.push_back(parent.retained);
  }
  std::erase_if(generations, [&](const auto& retained) { return !retained->HasExpired(options_); });
  const absl::MutexLock lock(&mutex_);
  parents_.remove_if(
      [&](const Parent& parent) { return std::ranges::count(generations, parent.retained) > 0; });
  return parents_.empty() ? TimePoint::max() : Clock::now() + kExpiryCheckInterval;
}

}  // namespace flockfork
