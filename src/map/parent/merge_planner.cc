#include "map/parent/merge_planner.h"

#include "genomics/mergers/merge_plan.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// Only the first rewrite of STAR's arguments has seen the user's filters.
void AppendRewrite(const proto::MergePlan& rewrite, proto::MergePlan& plan) {
  if (!plan.has_junction_filter()) plan.MergeFrom(rewrite);
}

// The command writes the merged files, by the paths that the program has for them.
absl::Status CheckOutputDirectories(const ProcessDescription& process, proto::MergePlan plan) {
  if (process.container_pid == 0) return absl::OkStatus();
  FF_RETURN_IF_ERROR(AddMergedFiles(process, plan));
  for (const std::string& path : ListPlannedPaths(plan)) {
    std::filesystem::path directory = (process.working_directory / path).parent_path();
    std::error_code error;
    // STAR creates its output directory.
    while (directory.has_relative_path() && !exists(directory, error) &&
           !exists(process.LocateFile(directory), error)) {
      directory = directory.parent_path();
    }
    if (directory == "/dev" || directory == "/dev/fd" ||
        equivalent(directory, process.LocateFile(directory), error))
      continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s writes to %s, which is another directory outside its container; bind the output "
        "directory at the same path",
        process.command_name, directory.native()));
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<pid_t> ListLineage(pid_t pid) {
  std::vector<pid_t> lineage{pid};
  while (lineage[0] != 0 && lineage[0] != getpid()) {
    const std::string status_text = ReadProcFile(lineage[0], "status").value_or("");
    lineage.insert(lineage.begin(),
                   static_cast<pid_t>(ParseNumber(FindField(status_text, "PPid"))));
  }
  return lineage;
}

std::vector<std::string> ListPlannedPaths(const proto::MergePlan& plan) {
  std::vector<std::string> paths;
  for (const auto& file : plan.files()) paths.push_back(file.path());
  for (const auto& file : plan.read_files()) paths.push_back(file.path());
  return paths;
}

absl::StatusOr<std::vector<std::string>> MergePlanner::SelectReplacementArguments(
    pid_t pid, const ProfileOptions& options) {
  const ProcessDescription process = DescribeProcess(pid, /*inputs=*/{});
  if (const std::string reason = DescribeUnmergeableOption(process);
      !reason.empty() && !may_collect_files_) {
    return absl::InvalidArgumentError(reason);
  }
  proto::MergePlan rewrite;
  FF_ASSIGN_OR_RETURN(std::vector<std::string> arguments, RewriteArguments(process, rewrite));
  FF_RETURN_IF_ERROR(CheckOutputDirectories(process, rewrite));
  arguments.insert(arguments.begin(), process.command_name);
  arguments = RemoveDecompressionOptions(std::move(arguments), options);
  arguments.erase(arguments.begin());
  const absl::MutexLock lock(&mutex_);
  AppendRewrite(rewrite, rewrites_[pid]);
  if (arguments == process.arguments) arguments.clear();
  return arguments;
}

absl::StatusOr<proto::MergePlan> MergePlanner::CreatePlan(pid_t pid) {
  proto::MergePlan plan;
  const absl::MutexLock lock(&mutex_);
  for (const pid_t ancestor_pid : ListLineage(pid)) AppendRewrite(rewrites_[ancestor_pid], plan);
  FF_RETURN_IF_ERROR(AddMergedFiles(DescribeProcess(pid, /*inputs=*/{}), plan));
  return plan;
}

}  // namespace flockfork
