#include "checkpoint/confinement.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "checkpoint/procfs.h"
#include "checkpoint/refusal.h"

namespace flockfork {
namespace {

absl::StatusOr<bool> IsSharedWithDaemon(pid_t pid, absl::string_view link_name) {
  struct stat files[2] = {};
  for (int index = 0; const pid_t process : {pid, getpid()}) {
    FF_ASSIGN_OR_RETURN(const UniqueFd file, OpenProcFile(process, link_name, O_PATH));
    if (fstat(file.Get(), &files[index++]) != 0) return MakeErrnoError("fstat failed");
  }
  return files[0].st_dev == files[1].st_dev && files[0].st_ino == files[1].st_ino;
}

// The file is unreadable if no security module labels processes.
std::string ReadSecurityLabel(pid_t tid) { return ReadProcFile(tid, "attr/current").value_or(""); }

}  // namespace

proto::Credentials ParseCredentials(absl::string_view status_text) {
  const auto parse_list = [&](absl::string_view key, auto* numbers) {
    for (const auto word : SplitWords(FindField(status_text, key))) numbers->Add(ParseNumber(word));
  };
  const auto parse_mask = [&](absl::string_view key) {
    return ParseNumber(FindField(status_text, key), 16);
  };
  proto::Credentials credentials;
  parse_list("Uid", credentials.mutable_user_ids());
  parse_list("Gid", credentials.mutable_group_ids());
  parse_list("Groups", credentials.mutable_supplementary_groups());
  credentials.set_inheritable_capabilities(parse_mask("CapInh"));
  credentials.set_permitted_capabilities(parse_mask("CapPrm"));
  credentials.set_effective_capabilities(parse_mask("CapEff"));
  credentials.set_bounding_capabilities(parse_mask("CapBnd"));
  credentials.set_ambient_capabilities(parse_mask("CapAmb"));
  credentials.set_no_new_privs(parse_mask("NoNewPrivs") != 0);
  return credentials;
}

absl::Status CheckOwnership(const PeerIdentity& peer, absl::string_view status_text) {
  const proto::Credentials credentials = ParseCredentials(status_text);
  const auto has_only = [](const auto& ids, uint32_t id) {
    return std::ranges::count(ids, id) == 4;
  };
  if (peer.uid == 0 || (has_only(credentials.user_ids(), peer.uid) &&
                        has_only(credentials.group_ids(), peer.gid))) {
    return absl::OkStatus();
  }
  return MakeRefusal(
      "thread %s has a user or group ID other than uid=%d, gid=%d; a set-user-ID or set-group-ID "
      "program must drop its other IDs before ff_fork",
      FindField(status_text, "Pid"), peer.uid, peer.gid);
}

absl::Status CheckThreadConfinement(pid_t tid, absl::string_view status_text) {
  // A clone inherits the daemon's confinement, such as that of a container around both.
  static const auto* const daemon_filter_count = new std::string(
      FindField(ReadProcFile(getpid(), "status").value_or(""), "Seccomp_filters"));
  static const auto* const daemon_label = new std::string(ReadSecurityLabel(getpid()));
  if (FindField(status_text, "Seccomp_filters") != *daemon_filter_count) {
    return MakeRefusal("thread %d has a seccomp filter, which its clone would lack", tid);
  }
  if (const std::string label = ReadSecurityLabel(tid);
      label != *daemon_label && !absl::StrContains(label, "unconfined")) {
    return MakeRefusal("thread %d has the security label %s, which its clone would lack", tid,
                       label);
  }
  if (absl::StrContains(FindField(status_text, "x86_Thread_features"), "shstk")) {
    return MakeRefusal("thread %d has a shadow stack", tid);
  }
  return absl::OkStatus();
}

absl::Status CheckProcessConfinement(pid_t pid) {
  // Capabilities in a child user namespace would become real ones in a clone.
  FF_ASSIGN_OR_RETURN(const bool has_same_user_namespace, IsSharedWithDaemon(pid, "ns/user"));
  if (!has_same_user_namespace) {
    return MakeRefusal("the process is in a user namespace other than that of flockforkd");
  }
  FF_ASSIGN_OR_RETURN(const bool has_same_root, IsSharedWithDaemon(pid, "root"));
  if (!has_same_root) {
    return MakeRefusal(
        "the process has a root directory other than that of flockforkd (chroot or a container)");
  }
  return absl::OkStatus();
}

}  // namespace flockfork
