#include "map/detached/shared_paths.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <set>

#include "base/text_file.h"
#include "map/job/job_paths.h"
#include "output/output_path.h"
#include "process/mount_table.h"
#include "protocol/map/file_log_format.h"
#include "storage/shared_path.h"
#include "storage/url.h"

namespace flockfork {
namespace {

proto::SharedPath ParseSharedPath(const proto::JobPath& path) {
  proto::SharedPath shared_path;
  shared_path.ParseFromString(path.shared_path());
  return shared_path;
}

// The roots of two exports often have one inode number, and NFS reports no birth time.
absl::StatusOr<std::string> ReadRootNetworkKey(const std::string& directory) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile("/proc/self/mountinfo"));
  const MountTable mounts(text);
  return mounts.GetMounts().contains(directory) ? mounts.GetKeys(directory).network_key : "";
}

template <typename Value>
bool AreKnownToDiffer(const Value& value, const Value& other_value) {
  return value != Value() && other_value != Value() && value != other_value;
}

bool IsSameDirectory(const proto::JobPath& path, const proto::JobPath& own_path) {
  const proto::SharedPath mount = ParseSharedPath(path);
  // A tmpfs numbers its inodes from 1, and the birth times of two can be equal.
  const bool is_other_tmpfs =
      mount.file_system_type() == "tmpfs" && mount.device() != ParseSharedPath(own_path).device();
  return !is_other_tmpfs && path.directory_inode() == own_path.directory_inode() &&
         !AreKnownToDiffer(path.directory_birth_time_ns(), own_path.directory_birth_time_ns()) &&
         !AreKnownToDiffer(path.root_network_key(), own_path.root_network_key());
}

class TargetCheck {
 public:
  explicit TargetCheck(const proto::JobSpec& spec) {
    for (const proto::JobPath& path : spec.paths()) {
      directories_.insert(GetJobDirectory(path));
      if (!path.link_target().empty()) targets_[ParseSharedPath(path).path()] = path.link_target();
    }
  }

  absl::Status CheckTarget(const std::string& name) const {
    if (name.empty() || IsUrl(name)) return absl::OkStatus();
    const std::filesystem::path target = ResolveOutputPath(name).value_or("");
    const auto entry = targets_.find(name);
    if (entry == targets_.end() ? directories_.contains(target.parent_path())
                                : target == entry->second) {
      return absl::OkStatus();
    }
    return absl::UnavailableError(absl::StrFormat(
        "%s has been replaced since the submission, or leads to another file on this host", name));
  }

 private:
  std::set<std::filesystem::path> directories_;
  std::map<std::string, std::string> targets_;  // By the path of each link.
};

}  // namespace

absl::StatusOr<proto::JobPath> DescribeJobPath(const std::filesystem::path& path) {
  // This comes first, since it can trigger an automount.
  struct statx status {};
  if (statx(AT_FDCWD, (path.parent_path() / "").c_str(), /*flags=*/0, STATX_INO | STATX_BTIME,
            &status) != 0) {
    return MakeFileError(errno, "cannot open the directory of " + path.string());
  }
  FF_ASSIGN_OR_RETURN(const proto::SharedPath shared_path, DescribeSharedPath(path));
  proto::JobPath job_path;
  job_path.set_shared_path(shared_path.SerializeAsString());
  job_path.set_directory_inode(status.stx_ino);
  // An overlay creates a directory again at its first change.
  if ((status.stx_mask & STATX_BTIME) != 0 && shared_path.file_system_type() != "overlay") {
    job_path.set_directory_birth_time_ns(ToNanoseconds(status.stx_btime));
  }
  FF_ASSIGN_OR_RETURN(*job_path.mutable_root_network_key(), ReadRootNetworkKey(path.parent_path()));
  return job_path;
}

std::filesystem::path GetJobDirectory(const proto::JobPath& path) {
  return std::filesystem::path(ParseSharedPath(path).path()).parent_path();
}

absl::Status CheckJobPath(const proto::JobPath& path) {
  const proto::SharedPath shared_path = ParseSharedPath(path);
  FF_ASSIGN_OR_RETURN(const proto::JobPath own_path, DescribeJobPath(shared_path.path()));
  FF_RETURN_IF_ERROR(CheckSharedMount(shared_path));
  if (IsSameDirectory(path, own_path)) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "the directory of %s has been replaced since the submission, or is another one on this host",
      shared_path.path()));
}

absl::Status RestoreJobPaths(const proto::ControllerOrder& order, MapOptions& options) {
  const TargetCheck check(order.spec());
  if (order.record().has_ending_state()) {
    if (!check.CheckTarget(options.report_path).ok()) options.report_path.clear();
    return absl::OkStatus();
  }
  std::vector<std::string> names = ListReadPaths(options);
  std::ranges::move(ListOutputPaths(options), std::back_inserter(names));
  for (const proto::JobSpec::MergedPath& path : order.spec().merged_paths()) {
    names.push_back(options.merged_paths[path.planned_path()] = path.destination());
  }
  options.has_own_program = order.spec().has_own_program();
  for (const std::string& name : names) FF_RETURN_IF_ERROR(check.CheckTarget(name));
  return absl::OkStatus();
}

}  // namespace flockfork
