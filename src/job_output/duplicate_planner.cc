#include "job_output/duplicate_planner.h"

#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

// The keys of a duplicate list are the indexes of ranges.
std::vector<Splitter> MakeIndexSplitters(size_t splitter_count) {
  std::vector<Splitter> splitters(splitter_count);
  for (size_t index = 0; index < splitter_count; ++index) splitters[index].key = index;
  return splitters;
}

}  // namespace

DuplicatePlanner::DuplicatePlanner(const std::deque<Producer>& tasks,
                                   const std::vector<Splitter>& output_splitters,
                                   uint32_t optical_distance, const ShuffleContext& context)
    : context_(context),
      signatures_(tasks, &proto::TaskSummary::signatures,
                  SplitRuns(tasks, &proto::TaskSummary::signatures, /*can_split_key=*/false),
                  context),
      decisions_(signatures_.GetRangeCount()),
      lists_(decisions_, &proto::TaskSummary::duplicate_list,
             MakeIndexSplitters(output_splitters.size()), context) {
  request_.set_optical_distance(optical_distance);
  AddSplitters(output_splitters, request_);
}

void DuplicatePlanner::ApplyLoss(const Loss& loss) {
  signatures_.ApplyLoss(loss);
  lists_.ApplyLoss(loss);
  for (Producer& decision : decisions_) {
    if (loss.Affects(decision)) decision.state = Producer::kMissing;
  }
}

void DuplicatePlanner::DiscardDecisions() {
  ++record_version_;
  lists_.DiscardTables();
  for (Producer& decision : decisions_) {
    if (decision.state != Producer::kAvailable) continue;
    if (decision.summary->has_file()) context_.io.RemoveFile(decision.summary->file());
    decision.state = Producer::kMissing;
  }
}

bool DuplicatePlanner::PrepareLists() {
  if (std::ranges::count(decisions_, Producer::kMissing, &Producer::state) > 0 &&
      signatures_.PrepareTables()) {
    for (size_t index = 0;
         index < decisions_.size() && running_count_ < signatures_.GetMaxMergeCount(); ++index) {
      if (decisions_[index].state == Producer::kMissing) StartDecisionTask(index);
    }
  }
  return lists_.PrepareTables();
}

void DuplicatePlanner::StartDecisionTask(size_t index) {
  decisions_[index].state = Producer::kRunning;
  ++running_count_;
  const auto on_finish = [this, index, version = record_version_,
                          start_time = context_.losses.GetTime()](SharedSummary summary) {
    --running_count_;
    decisions_[index].state = Producer::kMissing;
    if (summary->has_failure()) {
      context_.on_failure(*summary, start_time);
    } else if (version == record_version_) {
      context_.losses.RecordResult(decisions_[index], std::move(summary));
    }
    context_.on_change();
  };
  proto::MergeRequest request = signatures_.DescribeRange(index);
  *request.mutable_decision() = request_;
  const std::string content_key =
      absl::StrFormat("decision %d for %s", ComputeDigest(request_.SerializeAsString()),
                      signatures_.ComputeContentKey(index));
  context_.io.RunMergeTask(std::move(request), content_key, on_finish);
}

void DuplicatePlanner::AddLists(proto::MergeRequest& request) const {
  proto::MergeRequest lists = lists_.DescribeRange(request.range_index());
  for (proto::MergeRequest::SliceTable& table : *lists.mutable_tables()) {
    table.set_has_duplicate_lists(true);
    *request.add_tables() = std::move(table);
  }
}

}  // namespace flockfork
