#include "map/recovery/result_recovery.h"

#include <absl/strings/strip.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <thread>

#include "base/text_file.h"
#include "base/time.h"
#include "output/cleanup_process.h"
#include "output/file_identity.h"
#include "output/output_path.h"
#include "storage/shared_output.h"
#include "storage/url.h"
#include "storage/url_version.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// The cleanup process runs its actions in the order of their keys. This one precedes all others.
constexpr char kCleanupKey[] = "!!recovery";
constexpr char kPlanFileName[] = ".flockfork-plan";
// An input counts as changed afterwards, so that a hung mount or server does not delay the exit.
constexpr Duration kFileCheckTimeout = 3s;
constexpr Duration kUrlCheckTimeout = 15s;

bool MayInputHaveChanged(const RecoveryPlan& plan) {
  return plan.has_url_input || !plan.FindChangedFile().empty();
}

void RecoverAbandonedResults(const std::string& serialized_plan) {
  const RecoveryPlan plan = RecoveryPlan::ParsePlan(serialized_plan);
  if (!MayInputHaveChanged(plan) || plan.KeepResults()) plan.RemoveLinkDirectory();
}

void ScheduleRecovery(const RecoveryPlan& plan) {
  ScheduleCleanupCall(kCleanupKey, RecoverAbandonedResults, plan.SerializePlan());
}

fs::path GetLinkDirectory(const proto::Destination& output) {
  const fs::path staging_path = output.shared_file().staging_directory().path();
  const std::string staging_name = staging_path.filename();
  return staging_path.parent_path() /
         absl::StrCat(".flockfork-output-", absl::StripPrefix(staging_name, kTemporaryNamePrefix));
}

fs::path GetLinkPath(const proto::Destination& output) {
  return GetLinkDirectory(output) / fs::path(output.shared_file().real_path()).filename();
}

// The pool always deletes the staging directory if this host is lost, but the link's directory only
// after it has checked the plan there. Without hard links, the staging file itself is the source.
void AddOutputFile(const proto::Destination& output, RecoveryPlan& plan) {
  const fs::path directory = GetLinkDirectory(output);
  const std::string staged_path = GetStagedDataPath(output);
  const std::string link_path = GetLinkPath(output);
  plan.link_directory = directory;
  plan.results.push_back(
      {link_path, output.shared_file().real_path(), ReadFileIdentity(staged_path).first});
  ScheduleRecovery({.link_directory = directory});
  if (CreatePrivateDirectory(directory) &&
      WriteTextFile(directory / kPlanFileName, plan.SerializePlan()).ok() &&
      link(staged_path.c_str(), link_path.c_str()) == 0) {
    SynchronizeDirectory(directory);
    SynchronizeDirectory(directory.parent_path());
    return;
  }
  plan.RemoveLinkDirectory();
  plan.link_directory.clear();
  plan.results.back().source_path = staged_path;
}

bool IsUrlUnchanged(const std::string& url, const std::optional<std::string>& version,
                    const StorageAccess& access) {
  proto::Location earlier;
  if (!version.has_value() || !earlier.ParseFromString(*version)) return false;
  const absl::StatusOr<UrlDescription> description = DescribeUrl(url, access);
  return description.ok() && CompareVersions(description->location, earlier) == VersionMatch::kSame;
}

}  // namespace

void DeleteUnneededLink(const proto::Destination& output, bool is_published) {
  const fs::path directory = GetLinkDirectory(output);
  const RecoveryPlan plan =
      RecoveryPlan::ParsePlan(ReadTextFile(directory / kPlanFileName).value_or(""));
  // A power cut can truncate the file or leave zeros in it. The output is the plan's last entry.
  const bool is_plan_complete =
      !plan.results.empty() && plan.results.back().source_path == GetLinkPath(output);
  if (is_published || absl::IsNotFound(ReadCurrentStatus(GetLinkPath(output)).status()) ||
      (is_plan_complete && !MayInputHaveChanged(plan))) {
    RecoveryPlan{.link_directory = directory}.RemoveLinkDirectory();
  }
}

absl::Status ResultRecovery::PrepareRecovery(const std::vector<std::string>& lane_paths,
                                             JobStorage& storage, const proto::Destination& output,
                                             const proto::StagedFiles& files) {
  RecoveryPlan plan;
  std::map<std::string, std::optional<std::string>> versions_by_url;
  for (const std::string& lane_path : lane_paths) {
    std::error_code error;
    if (IsUrl(lane_path)) {
      const absl::StatusOr<std::string> version = storage.ConfirmInputVersion(lane_path, nullptr);
      versions_by_url[lane_path] = version.ok() ? std::optional(*version) : std::nullopt;
    } else if (const fs::path path = fs::canonical(lane_path, error);
               is_regular_file(path, error)) {
      plan.input_versions_by_path[path] = ReadInputVersion(path);
    }
  }
  plan.has_url_input = !versions_by_url.empty();
  for (const proto::StagedFiles::EarlyFile& file : files.early_files()) {
    plan.results.push_back({file.path(), file.path(), file.inode()});
  }
  if (output.has_shared_file()) AddOutputFile(output, plan);
  absl::ReleasableMutexLock lock(&mutex_);  // Only now, since a mount can hang.
  if (is_stopped_) {
    lock.Release();
    plan.RemoveLinkDirectory();
    return absl::CancelledError();
  }
  ScheduleRecovery(plan_.emplace(std::move(plan)));
  versions_by_url_ = std::move(versions_by_url);
  if (output.has_s3_upload()) upload_url_ = output.name();
  return absl::OkStatus();
}

void ResultRecovery::AddCollection(const fs::path& staging_path) {
  if (staging_path.empty()) return;
  std::error_code error;
  const fs::path path = absolute(staging_path, error);
  const RecoveryPlan::Result result{path, path.parent_path() / "files",
                                    ReadFileIdentity(path).first};
  const absl::MutexLock lock(&mutex_);
  if (!plan_.has_value()) return;
  plan_->results.push_back(result);
  ScheduleRecovery(*plan_);
}

void ResultRecovery::CancelRecovery() {
  const absl::MutexLock lock(&mutex_);
  if (!plan_.has_value()) return;
  ScheduleRecovery({.link_directory = plan_->link_directory});
  std::exchange(plan_, std::nullopt)->RemoveLinkDirectory();
  CancelCleanup(kCleanupKey);
}

bool ResultRecovery::StopPreparation() {
  const absl::MutexLock lock(&mutex_);
  is_stopped_ = true;
  return plan_.has_value();
}

void ResultRecovery::RecoverResults(const JobStorage& storage, const UploadCopier& copy_upload) {
  const absl::MutexLock lock(&mutex_);
  if (!plan_.has_value()) return;
  const RecoveryPlan plan = *std::exchange(plan_, std::nullopt);
  std::packaged_task<std::string()> check(
      [plan, versions_by_url = versions_by_url_, access = storage.GetAccess()] {
        for (const auto& [url, version] : versions_by_url) {
          if (!IsUrlUnchanged(url, version, access)) return RedactUrl(url);
        }
        return plan.FindChangedFile();
      });
  std::future<std::string> result = check.get_future();
  std::thread(std::move(check)).detach();
  const Duration timeout = plan.has_url_input ? kUrlCheckTimeout : kFileCheckTimeout;
  const std::string changed_input =
      result.wait_for(timeout) == std::future_status::ready ? result.get() : "its input";
  const bool keeps_results = !changed_input.empty();
  if (keeps_results) {
    std::cerr << absl::StrCat("flockfork: the job has failed after its script may have changed ",
                              changed_input, "\n");
  }
  if (!keeps_results || plan.KeepResults()) plan.RemoveLinkDirectory();
  CancelCleanup(kCleanupKey);
  if (keeps_results && !upload_url_.empty()) PrintKeptResult(upload_url_, copy_upload());
}

}  // namespace flockfork
