#include "map/job/job_input.h"

#include "map/job/job_paths.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

absl::StatusOr<proto::ScanResult> ParseScanResult(const ReceivedTask& task) {
  FF_RETURN_IF_ERROR(AddContext(task.failure, "cannot scan the input"));
  proto::ScanResult result;
  if (result.ParseFromString(task.output)) return result;
  return absl::InternalError("the result of a scan is malformed");
}

}  // namespace

absl::Status JobInput::OpenLanes() {
  // The copies of streams and of the parent's output cannot be computed again. A job without them
  // does not need this host's disk.
  queue_.GetStorage().GetLease().LockLocalFiles().IgnoreError();
  FF_ASSIGN_OR_RETURN(lanes_by_input_, OpenInputLanes(options_.input_values, queue_.GetStorage()));
  if (options_.recorder->IsDetached()) FF_RETURN_IF_ERROR(RecordVersions());
  FF_ASSIGN_OR_RETURN(bam_inputs_, ConvertBamLanes(lanes_by_input_, options_.input_values));
  return absl::OkStatus();
}

absl::Status JobInput::RecordVersions() {
  const std::vector<std::string> earlier_versions = options_.recorder->GetInputVersions();
  const std::vector<std::string> names = ListReadPaths(options_);
  const size_t lane_count = ListLanePaths(options_).size();
  if (!earlier_versions.empty() && earlier_versions.size() != names.size()) {
    return absl::UnavailableError("the lanes of --input have changed during the job");
  }
  std::vector<std::string> versions(names.size());
  for (size_t index = 0; index < names.size(); ++index) {
    FF_ASSIGN_OR_RETURN(
        versions[index],
        queue_.GetStorage().ConfirmInputVersion(
            names[index], earlier_versions.empty() ? nullptr : &earlier_versions[index],
            index < lane_count ? InputRole::kLane : InputRole::kReference));
  }
  options_.recorder->RecordInputVersions(versions);
  return absl::OkStatus();
}

void JobInput::ConfigureCuts(const proto::ProgramDescription& program, bool cuts_at_lane_ends) {
  CutOptions options{.batch_base_count = program.batch_base_count(),
                     .cuts_at_lane_ends = cuts_at_lane_ends,
                     .adds_blank_lines = program.merge_plan().repeats_last_fasta_line(),
                     .keeps_read_after_empty_read = !program.merge_plan().read_files().empty()};
  if (!options_.allow_split_dependence) {
    options.requires_read_names = program.merge_plan().needs_read_names();
    header_check_.emplace(program).AddGlobs(options);
  }
  cut_options_ = options;
  cutter_ = TaskCutter::Create(std::move(lanes_by_input_), queue_.GetStorage(), OpenSequentialLane,
                               std::move(options));
}

void JobInput::StartTasks(bool relates_equal_names) {
  if (relates_equal_names) repeated_name_check_.emplace();
  const auto submit_scan = [this](const proto::ScanRequest& request, const auto& on_finish) {
    proto::TaskInput input;
    *input.mutable_scan() = request;
    TaskPayload payload;
    payload.AppendPart(ShareString(input.SerializeAsString()));
    queue_.SubmitTask({TaskKind::kScan, /*is_urgent=*/true}, std::move(payload),
                      [on_finish](const ReceivedTask& task) { on_finish(ParseScanResult(task)); });
  };
  cutter_->SetScanPool({submit_scan, static_cast<size_t>(options_.fork_options.clone_count)});
}

absl::StatusOr<InputTask> JobInput::CutTask() {
  if (!std::exchange(has_cut_task_, true)) {
    FF_ASSIGN_OR_RETURN(read_numberer_,
                        ReadNumberer::Create(cut_options_, *cutter_, queue_,
                                             /*is_required=*/!options_.allow_split_dependence));
  }
  FF_ASSIGN_OR_RETURN(InputTask task, cutter_->CutTask({}));
  if (header_check_.has_value()) FF_RETURN_IF_ERROR(header_check_->AddTask(*cutter_, task));
  if (repeated_name_check_.has_value()) {
    FF_RETURN_IF_ERROR(repeated_name_check_->AddTask(*cutter_, task));
  }
  if (read_numberer_.has_value()) read_numberer_->NumberReads(task);
  return task;
}

}  // namespace flockfork
