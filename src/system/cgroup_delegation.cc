#include "system/cgroup_delegation.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>

#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr char kDelegationAttribute[] = "user.delegate";

bool IsDelegated(const Cgroup& cgroup) {
  char value = 0;
  return getxattr(cgroup.GetPath().c_str(), kDelegationAttribute, &value, 1) == 1 && value == '1';
}

absl::Status CheckControllers(const Cgroup& cgroup) {
  const std::string controllers = cgroup.ReadFile("cgroup.controllers");
  for (const absl::string_view word : SplitWords(kCgroupControllers)) {
    if (std::ranges::count(SplitWords(controllers), word.substr(1)) > 0) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the cgroup %s lacks the controller %s", cgroup.GetPath().string(), word.substr(1)));
  }
  return absl::OkStatus();
}

absl::Status EnterCgroup(const Cgroup& cgroup) { return cgroup.Create({{"cgroup.procs", "0"}}); }

}  // namespace

absl::StatusOr<Cgroup> FindDelegatedCgroup(pid_t pid, const std::string& leaf_name,
                                           const std::filesystem::path& root_directory) {
  const std::vector<Cgroup> cgroups = ListProcessCgroups(pid, root_directory);
  if (cgroups.empty() || cgroups.front().ReadFile("cgroup.controllers").empty()) {
    return absl::FailedPreconditionError("/sys/fs/cgroup has no controllers of cgroup version 2");
  }
  const Cgroup& current = cgroups.back();
  const Cgroup subtree = current.GetPath().filename() == leaf_name ? current.GetParent() : current;
  if (!IsDelegated(subtree)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the cgroup %s is not delegated", subtree.GetPath().string()));
  }
  FF_RETURN_IF_ERROR(CheckControllers(subtree));
  if (current.ReadFile("cgroup.procs") != absl::StrCat(pid, "\n")) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the cgroup %s has other processes", current.GetPath().string()));
  }
  return subtree;
}

absl::StatusOr<Cgroup> ClaimDelegatedCgroup(const std::string& leaf_name) {
  FF_ASSIGN_OR_RETURN(Cgroup subtree, FindDelegatedCgroup(getpid(), leaf_name));
  FF_RETURN_IF_ERROR(EnterCgroup(subtree.GetChild(leaf_name)));
  FF_RETURN_IF_ERROR(subtree.WriteFile("cgroup.subtree_control", kCgroupControllers));
  return subtree;
}

absl::Status EnterNewSubtree(const Cgroup& subtree, const std::string& leaf_name) {
  FF_RETURN_IF_ERROR(subtree.Create());
  if (setxattr(subtree.GetPath().c_str(), kDelegationAttribute, "1", 1, 0) != 0) {
    return MakeErrnoError("setting %s of %s failed", kDelegationAttribute,
                          subtree.GetPath().string());
  }
  return EnterCgroup(subtree.GetChild(leaf_name));
}

}  // namespace flockfork
