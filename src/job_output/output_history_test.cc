// Runs OutputController through seeded histories of faults and takeovers.
#include <gmock/gmock.h>

#include "job_output/simulated_pool.h"

namespace flockfork {
namespace {

#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
constexpr uint32_t kHistoryCount = 3'000;
#else
constexpr uint32_t kHistoryCount = 100'000;
#endif
constexpr int kMaxStepCount = 100'000;

void DrawJob(SimulatedPool& pool) {
  pool.task_count = 1 + pool.DrawNumber(10);
  pool.host_count = 1 + pool.DrawNumber(4);
  pool.is_deterministic = pool.DrawNumber(2) == 0;
  pool.options = {.is_sorted = pool.DrawNumber(2) == 0,
                  .clone_count = pool.host_count,
                  .max_running_cost = 1 + pool.DrawNumber(6),
                  .max_unwritten_bytes = 1 + pool.DrawNumber(200),
                  .max_retained_bytes = pool.DrawNumber(200)};
  pool.options.has_task_files = pool.options.is_sorted && pool.task_count % 2 == 0;
  if (pool.DrawNumber(3) == 0) return;
  pool.options.part_limits = {.alignment_bytes = 1 + pool.DrawNumber(16),
                              .min_bytes = 1 + pool.DrawNumber(60)};
}

void DrawMarkingJob(SimulatedPool& pool) {
  DrawJob(pool);
  pool.options.is_sorted = true;
  pool.options.optical_distance = 100;
}

void InjectFault(SimulatedPool& pool) {
  const std::string host = pool.DrawHost();
  const std::string other_host = pool.DrawHost();
  switch (pool.DrawNumber(6)) {
    case 0:
      return pool.StartController();
    case 1:
      return pool.WipeHost(host);
    case 2:
      return pool.DeleteRandomFile();
    case 3:
      pool.hosts_without_mount.insert(host);
      return;
    case 4:
      if (host != other_host) pool.broken_links.insert({{host, other_host}, {other_host, host}});
      return;
    default:
      pool.broken_links.emplace("", host);
      return pool.ProbeHost(host);
  }
}

// The output must have the records of exactly one run of each task.
void FinishAndCheckJob(SimulatedPool& pool) {
  for (int step = 0; !pool.controller->IsComplete(); ++step) {
    ASSERT_TRUE(step < kMaxStepCount && pool.RunStep())
        << "step=" << step << ", error=" << pool.controller->GetError();
  }
  const std::string output = pool.JoinOutput();
  while (pool.RunStep()) ASSERT_EQ(pool.JoinOutput(), output);
  ASSERT_TRUE(output.starts_with(SimulatedPool::kHeader));
  SimulatedPool::Records records;
  CopyBytes(output.substr(SimulatedPool::kHeader.size()), records);
  std::vector<uint8_t> variants(pool.task_count);
  for (const SimulatedRecord& record : records) variants.at(record.task_index) = record.variant;
  SimulatedPool::Records expected_records;
  for (size_t index = 0; index < pool.task_count; ++index) {
    std::ranges::copy(SimulatedPool::MakeRecords(index, variants[index]),
                      std::back_inserter(expected_records));
  }
  if (pool.options.is_sorted) std::ranges::sort(expected_records);
  if (pool.options.optical_distance.has_value()) {
    const SimulatedPool::Records duplicates = SimulatedPool::FindDuplicates(expected_records);
    SimulatedPool::MarkDuplicates(duplicates, expected_records);
    size_t duplicate_count = 0;
    for (const proto::DuplicateCounts* counts : pool.controller->ListDuplicateCounts()) {
      for (const uint64_t count : counts->record_counts()) duplicate_count += count;
    }
    ASSERT_EQ(duplicate_count, duplicates.size());
  }
  ASSERT_TRUE(records == expected_records);
  for (size_t index = 0; pool.options.has_task_files && index < pool.task_count; ++index) {
    ASSERT_EQ(pool.file_checksums.at(index),
              SimulatedPool::ComputeChecksum(SimulatedPool::MakeRecords(index, variants[index]),
                                             pool.options.optical_distance.has_value()));
  }
  ASSERT_TRUE(pool.restart_count == 0 || !pool.is_deterministic);
}

// The histories of a seed differ between compilers, and so does their number of restarts.
void CheckFaultHistories(void (*draw_job)(SimulatedPool&), size_t min_restart_count) {
  size_t restart_count = 0;
  for (uint32_t seed = 0; seed < kHistoryCount; ++seed) {
    SimulatedPool pool(seed);
    draw_job(pool);
    pool.StartController();
    const uint64_t crash_step = pool.DrawNumber(8 * pool.task_count);
    const uint64_t fault_interval = 2 + pool.DrawNumber(30);
    for (uint64_t step = 0; step < 20 * pool.task_count; ++step) {
      if (step == crash_step) pool.StartController();
      if (pool.RunStep() && pool.DrawNumber(fault_interval) == 0) InjectFault(pool);
    }
    // A host that the controller cannot reach gets no tasks. Other links stay broken.
    std::erase_if(pool.broken_links, [](const auto& link) { return link.first.empty(); });
    ASSERT_NO_FATAL_FAILURE(FinishAndCheckJob(pool)) << "seed=" << seed;
    const SortProgress progress = pool.controller->GetSortProgress();
    ASSERT_EQ(progress.written_range_count, progress.range_count) << "seed=" << seed;
    ASSERT_EQ(progress.finished_decision_count, progress.decision_count) << "seed=" << seed;
    restart_count += pool.restart_count;
  }
  EXPECT_GT(restart_count, min_restart_count);
}

TEST(OutputHistoryTest, OutputIsExactAfterAnyFaultsAndCrashes) {
  CheckFaultHistories(DrawJob, kHistoryCount / 100);
}

TEST(OutputHistoryTest, DuplicatesAndTheirCountAreExactAfterAnyFaultsAndCrashes) {
  CheckFaultHistories(DrawMarkingJob, kHistoryCount / 200);
}

void RunWithTakeovers(SimulatedPool& pool) {
  pool.options.max_retained_bytes = UINT64_MAX;
  for (int controller_count = 0; controller_count < 3; ++controller_count) {
    pool.StartController();
    for (uint64_t count = pool.DrawNumber(12 * pool.task_count); count > 0; --count) pool.RunStep();
  }
  FinishAndCheckJob(pool);
}

TEST(OutputHistoryTest, SuccessorRepeatsNoFinishedDecision) {
  for (uint32_t seed = 0; seed < kHistoryCount / 40; ++seed) {
    SimulatedPool pool(seed);
    DrawMarkingJob(pool);
    ASSERT_NO_FATAL_FAILURE(RunWithTakeovers(pool)) << "seed=" << seed;
    ASSERT_EQ(pool.align_run_count + pool.decision_run_count + pool.merge_run_count,
              pool.controller->ListDuplicateCounts().size())
        << "seed=" << seed;
  }
}

TEST(OutputHistoryTest, SuccessorRepeatsNoFinishedAlignmentOrMerge) {
  for (uint32_t seed = 0; seed < kHistoryCount / 10; ++seed) {
    SimulatedPool pool(seed);
    DrawJob(pool);
    ASSERT_NO_FATAL_FAILURE(RunWithTakeovers(pool)) << "seed=" << seed;
    ASSERT_EQ(pool.align_run_count, pool.task_count) << "seed=" << seed;
    ASSERT_EQ(pool.merge_run_count, pool.controller->GetSortProgress().range_count)
        << "seed=" << seed;
  }
}

TEST(OutputHistoryTest, SizeOfAMergeRequestDoesNotDependOnTheTaskCount) {
  std::set<size_t> request_sizes;
  for (const size_t task_count : {25, 250}) {
    SimulatedPool pool(/*seed=*/1);
    pool.task_count = task_count;
    pool.host_count = 3;
    pool.options.is_sorted = true;
    pool.StartController();
    ASSERT_NO_FATAL_FAILURE(FinishAndCheckJob(pool));
    request_sizes.insert(pool.max_merge_request_bytes);
  }
  EXPECT_THAT(request_sizes, testing::SizeIs(1));
}

TEST(OutputHistoryTest, PendingMergesFollowTheCoreCount) {
  for (const uint32_t core_count : {1, 16}) {
    SimulatedPool pool(/*seed=*/1);
    pool.task_count = 250;
    pool.core_count = core_count;
    pool.options.is_sorted = true;
    pool.options.part_limits = {.alignment_bytes = 1, .min_bytes = 1};
    pool.StartController();
    ASSERT_NO_FATAL_FAILURE(FinishAndCheckJob(pool));
    EXPECT_EQ(pool.max_pending_merge_count, core_count + 2);
  }
}

TEST(PartLimitsTest, TenThousandPartsHoldTheLargestS3Object) {
  const PartLimits limits{
      .min_bytes = 8 << 20, .max_bytes = uint64_t{5} << 30, .max_count = 10'000};
  uint64_t total_bytes = 0;
  for (uint32_t index = 0; index < limits.max_count; ++index) {
    uint64_t available_bytes = 1;
    while (limits.SelectPartBytes(index, available_bytes) == 0) available_bytes *= 2;
    total_bytes += limits.SelectPartBytes(index, available_bytes);
  }
  EXPECT_GT(total_bytes, uint64_t{5} << 40);
}

}  // namespace
}  // namespace flockfork
