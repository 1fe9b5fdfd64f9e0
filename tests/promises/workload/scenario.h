// The JSON argument of the workload. scenarios.py generates it; absent keys take these defaults.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace flockfork::promises {

struct ScanPlan {
  std::string pattern = "sequential";  // Or "shuffled" (each page once), "uniform" or "skewed".
  uint64_t read_count = 0;
  uint32_t interval_us = 0;  // Sleep after each page.
  uint64_t seed = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScanPlan, pattern, read_count, interval_us, seed)

struct ChangePlan {
  std::string route = "store";  // See ROUTES in repeat_scenarios.py.
  uint64_t page_count = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangePlan, route, page_count)

struct TaskPlan {
  uint64_t task_count = 0;
  uint64_t max_pending_count = UINT64_MAX;  // Of tasks that are submitted and not received.
  uint64_t max_input_size = 0;
  uint64_t max_output_size = 0;
  uint64_t window_size = 0;   // If not 0, selects a standalone queue with ordered delivery.
  bool is_abandoned = false;  // The parent neither closes the tasks nor receives the pending ones.
  uint32_t thread_count = 1;  // Of each clone.
  std::vector<uint64_t> crashing_ids;  // Every run of these tasks crashes its clone.

  // Each run draws its own duration and outcome, so the runs of one task race.
  uint32_t run_us = 0;
  uint32_t slow_run_us = 0;
  uint32_t slow_percent = 0;
  uint32_t crash_percent = 0;
  uint32_t failure_percent = 0;  // Of runs that end with ff_fail_task.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TaskPlan, task_count, max_pending_count,
                                                max_input_size, max_output_size, window_size,
                                                is_abandoned, thread_count, crashing_ids, run_us,
                                                slow_run_us, slow_percent, crash_percent,
                                                failure_percent)

// What one attempt of one clone does, in the order of the fields.
struct AttemptPlan {
  bool remaps_image = false;
  bool edits_image = false;      // Writes and discards, mostly in pages that have not arrived.
  bool scans_in_child = false;   // In a fork(2) child, which then writes to the image.
  bool scans_in_orphan = false;  // In a fork(2) child that tries to outlive the clone.
  ScanPlan first_scan;
  std::vector<ChangePlan> changes;
  // If not 0, the clone rewrites every such page into that of ImagePlan's variant 1. Caches,
  // siblings and standbys that copy pages from its memory must not pass those on.
  uint64_t rewrite_page_step = 0;
  uint32_t sleep_ms = 0;
  ScanPlan second_scan;
  uint64_t result_size = 64;
  bool commits_file = false;
  ScanPlan scan_after_commit;

  std::string exit_point;  // "start", "before_commit" or "after_commit"; empty for none.
  int exit_status = 0;     // At exit_point. A negative value is a signal number.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AttemptPlan, edits_image, remaps_image,
                                                scans_in_child, scans_in_orphan, first_scan,
                                                changes, rewrite_page_step, sleep_ms, second_scan,
                                                result_size, commits_file, scan_after_commit,
                                                exit_point, exit_status)

struct ForkPlan {
  uint32_t delay_ms = 0;                // Between the changes and the fork.
  std::vector<ChangePlan> changes;      // Made by the parent before the fork.
  uint64_t parent_write_page_step = 1;  // Of the parent's writes after the fork; 0 for none.
  uint32_t clone_count = 1;
  uint32_t min_clone_count = 0;
  uint32_t max_attempts = 0;
  uint32_t timeout_ms = 0;
  bool is_elastic = false;
  uint32_t core_count = 0;
  uint64_t memory_mib = 0;
  uint64_t queue_timeout_ms = 0;
  std::string clone_hosts;  // If not empty, selects ff_fork_with_attributes.
  bool stdout_is_result = false;
  bool has_standby = true;
  bool marks_scratch = false;
  bool prefetches = false;
  TaskPlan tasks;
  uint32_t message_count = 0;     // From each member to each of its destinations.
  uint32_t max_message_size = 0;  // Of the first message; the others are small.
  uint32_t barrier_count = 0;
  std::string parent_ending = "join";  // Or "kill", "close" (no join) or "crash" (no barrier).

  // Indexed by clone ID - 1 and then by attempt - 1, each modulo the size.
  std::vector<std::vector<AttemptPlan>> attempts = {{AttemptPlan{}}};
  std::vector<ForkPlan> nested_forks;  // Made by clone 1 after its first scan.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ForkPlan, delay_ms, changes, parent_write_page_step,
                                                clone_count, min_clone_count, max_attempts,
                                                timeout_ms, is_elastic, core_count, memory_mib,
                                                queue_timeout_ms, clone_hosts, stdout_is_result,
                                                has_standby, marks_scratch, prefetches, tasks,
                                                message_count, max_message_size, barrier_count,
                                                parent_ending, attempts, nested_forks)

struct ImagePlan {
  uint64_t page_count = 256;
  uint64_t family = 0;             // Images of one family start with equal contents.
  uint64_t variant = 0;            // If not 0, selects one byte that differs from the family's...
  uint64_t variant_page_step = 1;  // ...in every page whose index is a multiple of this.
  bool is_shared = false;          // MAP_SHARED instead of MAP_PRIVATE.
  bool is_file = false;            // A private mapping of an unlinked file.
  bool has_huge_pages = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ImagePlan, page_count, family, variant,
                                                variant_page_step, is_shared, is_file,
                                                has_huge_pages)

struct Scenario {
  std::string job;
  std::string history_path;
  ImagePlan image;
  uint64_t file_size = 0;       // Of an unlinked file that clones read; 0 for none.
  std::vector<ForkPlan> forks;  // Made one after another by the same process.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Scenario, job, history_path, image, file_size,
                                                forks)

}  // namespace flockfork::promises
