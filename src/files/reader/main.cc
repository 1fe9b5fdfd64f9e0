// flockfork-file-reader: answers flockforkd's queries about one parent's files on standard input.
//
// It is a process because only one can enter a user namespace, outside of which the FUSE mount of a
// container's image denies all access, and because a file server can block it for ever.
#include <grp.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <iostream>

#include "base/socket_io.h"
#include "files/answer_table.h"
#include "files/reader/file_reader.h"
#include "process/directory_identity.h"
#include "process/mounts.h"
#include "protocol/framing.h"

namespace flockfork {
namespace {

constexpr size_t kMaxQueryBytes = size_t{4} << 20;
constexpr Duration kIdleTimeout = 24h * 365;

absl::StatusOr<UniqueFd> ReceiveDescriptor() {
  char byte = 0;
  UniqueFd fd;
  ReceiveAll(STDIN_FILENO, &byte, sizeof byte, &fd);
  if (!fd.IsValid()) return absl::UnavailableError("cannot receive a descriptor");
  return fd;
}

// The IDs come first, because the user namespace may have no mapping for them.
absl::Status AssumeCredentials(const proto::Credentials& credentials, int user_namespace_fd) {
  const auto& uids = credentials.user_ids();
  const auto& gids = credentials.group_ids();
  const auto& groups = credentials.supplementary_groups();
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct capabilities[2] = {};
  if (syscall(SYS_capget, &header, capabilities) != 0 || prctl(PR_SET_KEEPCAPS, 1) != 0 ||
      setgroups(groups.size(), groups.data()) != 0 || setresgid(gids[0], gids[1], gids[2]) != 0 ||
      setresuid(uids[0], uids[1], uids[2]) != 0 ||
      syscall(SYS_capset, &header, capabilities) != 0) {
    return MakeErrnoError("cannot assume uid=%d", uids[0]);
  }
  setfsgid(gids[3]);
  setfsuid(uids[3]);
  if (user_namespace_fd >= 0 && setns(user_namespace_fd, CLONE_NEWUSER) != 0) {
    return MakeErrnoError("cannot enter the parent's user namespace");
  }
  const auto kept_mask =
      static_cast<uint32_t>(credentials.effective_capabilities() & capabilities[0].permitted &
                            (CAP_TO_MASK(CAP_DAC_OVERRIDE) | CAP_TO_MASK(CAP_DAC_READ_SEARCH)));
  const __user_cap_data_struct kept_capabilities[2] = {{kept_mask, kept_mask, 0}};
  if (syscall(SYS_capset, &header, kept_capabilities) != 0 || prctl(PR_SET_DUMPABLE, 0) != 0) {
    return MakeErrnoError("cannot drop capabilities");
  }
  return absl::OkStatus();
}

// The user may get only the very directory that the parent had, so any other gives an invalid
// descriptor.
UniqueFd OpenUnreachableDirectory(int root_fd,
                                  const proto::FileReaderSetup::UnreachableDirectory& expected) {
  UniqueFd directory =
      OpenWithoutLinks(root_fd, expected.path(), O_PATH | O_DIRECTORY).value_or(UniqueFd());
  const bool is_same = ReadDirectoryIdentity(directory.Get(), "") ==
                       DirectoryIdentity{expected.inode(), expected.birth_time_ns()};
  return is_same ? std::move(directory) : UniqueFd();
}

absl::Status ServeQueries() {
  proto::FileReaderSetup setup;
  FF_RETURN_IF_ERROR(ReceiveFrame(STDIN_FILENO, setup, kMaxQueryBytes, kIdleTimeout));
  std::map<std::string, UniqueFd> directories;
  for (const std::string& path : setup.directory_paths()) {
    FF_ASSIGN_OR_RETURN(directories[path], ReceiveDescriptor());
  }
  for (const auto& directory : setup.unreachable_directories()) {
    directories[directory.path()] = OpenUnreachableDirectory(directories["/"].Get(), directory);
  }
  UniqueFd user_namespace;
  if (setup.has_user_namespace()) {
    FF_ASSIGN_OR_RETURN(user_namespace, ReceiveDescriptor());
  }
  FF_RETURN_IF_ERROR(AssumeCredentials(setup.credentials(), user_namespace.Get()));
  const FileReader reader(setup, std::move(directories));
  for (proto::FileQuery query;
       ReceiveFrame(STDIN_FILENO, query, kMaxQueryBytes, kIdleTimeout).ok();) {
    if (!SendFrame(STDIN_FILENO, ToFileResult(reader.AnswerQuery(query))).ok()) break;
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace flockfork

int main() {
  const absl::Status status = flockfork::ServeQueries();
  if (!status.ok()) std::cerr << "flockfork-file-reader: " << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
