#include "slurm/job_query.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <pwd.h>

#include "base/subprocess.h"
#include "slurm/host_list.h"

namespace flockfork {
namespace {

// Slurm's MessageTimeout limits the duration.
absl::StatusOr<std::string> RunSlurmCommand(std::vector<std::string> arguments) {
  arguments.insert(arguments.end(), {"--noheader", "--all", "--local"});
  absl::StatusOr<std::string> output = RunProgram(arguments);
  if (output.ok()) return output;
  return absl::FailedPreconditionError(absl::StrCat(
      "cannot query Slurm: ", absl::StrReplaceAll(output.status().message(), {{"\n", "; "}})));
}

absl::StatusOr<std::string> FindSelectedJob(const std::string& host_name, uid_t uid,
                                            const std::string& selection) {
  FF_ASSIGN_OR_RETURN(const std::string output,
                      RunSlurmCommand({"squeue", selection, "--states=RUNNING,RESIZING,SIGNALING",
                                       "--format=%A %U %N"}));
  for (const absl::string_view line : absl::StrSplit(output, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() != 3 || fields[1] != absl::StrCat(uid)) continue;
    const absl::StatusOr<HostNameSet> nodes = ExpandHostList(fields[2]);
    if (nodes.ok() && ContainsHost(*nodes, host_name)) return fields[0];
  }
  return absl::PermissionDeniedError(
      absl::StrFormat("no Slurm allocation: user %d has no running job on %s", uid, host_name));
}

bool HasUserName(uid_t uid) {
  passwd entry{};
  passwd* result = nullptr;
  std::string buffer(size_t{64} << 10, '\0');
  getpwuid_r(uid, &entry, buffer.data(), buffer.size(), &result);
  return result != nullptr;
}

}  // namespace

absl::StatusOr<std::string> FindRunningSlurmJob(const std::string& host_name, uid_t uid,
                                                const std::string& likely_job_id) {
  if (!likely_job_id.empty()) {
    // Any error proves nothing, because squeue also fails for a job that slurmctld has purged.
    auto job_id = FindSelectedJob(host_name, uid, "--jobs=" + likely_job_id);
    if (job_id.ok()) return job_id;
  }
  // For a user without a name on this host, `squeue --user` succeeds and lists nothing.
  return FindSelectedJob(host_name, uid, HasUserName(uid) ? absl::StrCat("--user=", uid) : "--all");
}

absl::Status CheckIsSlurmNode(const std::string& host_name) {
  FF_ASSIGN_OR_RETURN(const std::string output,
                      RunSlurmCommand({"sinfo", "--Node", "--format=%N"}));
  if (ContainsHost(absl::StrSplit(output, '\n'), host_name)) return absl::OkStatus();
  return absl::NotFoundError(absl::StrCat("no Slurm partition has the node ", host_name));
}

}  // namespace flockfork
