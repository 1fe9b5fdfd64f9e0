#include "job_output/shuffle_planner.h"

#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

// A partition task holds the block tables of its runs, of about 300 KiB each at most.
constexpr uint32_t kMaxRunsPerGroup = 256;

}  // namespace

std::vector<Splitter> SplitRuns(const std::deque<Producer>& tasks, RunGetter get_runs,
                                bool can_split_key) {
  std::vector<Splitter> samples;
  for (size_t index = 0; index < tasks.size(); ++index) {
    for (const SortKey key : std::invoke(get_runs, tasks[index].summary).samples()) {
      samples.push_back({key, can_split_key ? index : 0});
    }
  }
  return SelectSplitters(std::move(samples));
}

ShufflePlanner::ShufflePlanner(const std::deque<Producer>& tasks, RunGetter get_runs,
                               std::vector<Splitter> splitters, ShuffleContext context)
    : tasks_(tasks),
      task_count_(tasks.size()),
      get_runs_(get_runs),
      splitters_(std::move(splitters)),
      context_(std::move(context)) {
  std::set<std::string_view> hosts;
  for (const Producer& task : tasks) {
    if (task.summary != nullptr) hosts.insert(task.summary->host());
  }
  host_count_ = hosts.size();
  DiscardTables();
}

void ShufflePlanner::DiscardTables() {
  groups_.clear();
  for (size_t index = 0; index < task_count_; ++index) ungrouped_indexes_.insert(index);
}

void ShufflePlanner::ApplyLoss(const Loss& loss) {
  const auto is_lost = [&](size_t index) { return loss.Affects(tasks_[index]); };
  for (size_t index = 0; index < task_count_; ++index) {
    if (is_lost(index)) ungrouped_indexes_.insert(index);
  }
  std::erase_if(groups_, [&](const std::shared_ptr<Group>& group) {
    if (loss.Affects(group->table)) group->table.state = Producer::kMissing;
    if (std::ranges::none_of(group->task_indexes, is_lost)) return false;
    ungrouped_indexes_.insert(group->task_indexes.begin(), group->task_indexes.end());
    return true;
  });
}

bool ShufflePlanner::PrepareTables() {
  const auto is_available = [this](size_t index) {
    return tasks_[index].state == Producer::kAvailable;
  };
  if (!ungrouped_indexes_.empty() && std::ranges::all_of(ungrouped_indexes_, is_available)) {
    FormGroups();
  }
  bool has_all_tables = ungrouped_indexes_.empty();
  for (const std::shared_ptr<Group>& group : groups_) {
    if (group->table.state == Producer::kMissing) StartPartitionTask(group);
    has_all_tables &= group->table.state == Producer::kAvailable;
  }
  return has_all_tables;
}

void ShufflePlanner::FormGroups() {
  std::map<std::string, std::shared_ptr<Group>> open_groups;
  for (const size_t index : std::exchange(ungrouped_indexes_, {})) {
    const proto::TaskSummary& summary = *tasks_[index].summary;
    const int run_count = std::invoke(get_runs_, summary).runs_size();
    if (run_count == 0) continue;
    std::shared_ptr<Group>& group = open_groups[summary.file().host()];
    if (group == nullptr || group->run_count >= kMaxRunsPerGroup) {
      group = groups_.emplace_back(std::make_shared<Group>(Group{summary.file().host()}));
    }
    group->task_indexes.push_back(index);
    group->run_count += run_count;
  }
  std::vector<uint64_t> checksums(task_count_);
  for (size_t index = 0; index < task_count_; ++index) {
    checksums[index] = ComputeTaskChecksum(*tasks_[index].summary);
  }
  record_digest_ = ComputeDigest(ViewBytes(checksums));
}

void ShufflePlanner::StartPartitionTask(const std::shared_ptr<Group>& group) {
  proto::PartitionRequest request;
  request.set_host(group->host);
  for (const size_t index : group->task_indexes) {
    proto::PartitionRequest::Task& task = *request.add_tasks();
    task.set_task_index(index);
    task.set_file_id(tasks_[index].summary->file().file_id());
    *task.mutable_runs() = std::invoke(get_runs_, tasks_[index].summary).runs();
  }
  AddSplitters(splitters_, request);
  group->table.state = Producer::kRunning;
  const auto on_finish = [this, group,
                          start_time = context_.losses.GetTime()](SharedSummary summary) {
    if (summary->has_failure()) {
      group->table.state = Producer::kMissing;
      context_.on_failure(*summary, start_time);
    } else {
      max_core_count_ = std::max<size_t>(max_core_count_, summary->core_count());
      context_.losses.RecordResult(group->table, std::move(summary));
    }
    context_.on_change();
  };
  context_.io.RunPartitionTask(std::move(request), on_finish);
}

proto::MergeRequest ShufflePlanner::DescribeRange(size_t range_index) const {
  proto::MergeRequest request;
  request.set_range_index(range_index);
  for (const std::shared_ptr<Group>& group : groups_) {
    proto::MergeRequest::SliceTable& table = *request.add_tables();
    *table.mutable_file() = group->table.summary->file();
    table.set_run_host(group->host);
    table.set_run_count(group->run_count);
  }
  return request;
}

std::string ShufflePlanner::ComputeContentKey(size_t range_index) const {
  const Splitter& begin = splitters_[range_index];
  const Splitter& end = splitters_[range_index + 1];
  return absl::StrFormat("range %d:%d to %d:%d of %d", begin.key, begin.task_index, end.key,
                         end.task_index, record_digest_);
}

}  // namespace flockfork
