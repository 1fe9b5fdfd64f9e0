#include "checkpoint/confinement/confinement.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>

#include <algorithm>

#include "checkpoint/files/source_file.h"
#include "checkpoint/refusal.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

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
  if (peer.uid == 0 ||
      (has_only(credentials.user_ids(), peer.uid) && has_only(credentials.group_ids(), peer.gid))) {
    return absl::OkStatus();
  }
  return MakeRefusal(
      "thread %s has a user or group ID other than uid=%d, gid=%d; a set-user-ID or set-group-ID "
      "program must drop its other IDs before ff_fork",
      FindField(status_text, "Pid"), peer.uid, peer.gid);
}

absl::Status CheckSnapshotIdentity(const PeerIdentity& guest, const proto::Descriptor& descriptor,
                                   pid_t pid) {
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(pid, "status"));
  FF_RETURN_IF_ERROR(CheckOwnership(guest, status_text));
  FF_ASSIGN_OR_RETURN(const UniqueFd executable, OpenProcFile(pid, "exe", O_PATH));
  FF_ASSIGN_OR_RETURN(const proto::FileIdentity identity, GetFileIdentity(executable.Get()));
  uint64_t extra_capabilities = ParseCredentials(status_text).permitted_capabilities();
  for (const proto::Thread& thread : descriptor.threads()) {
    if (thread.tid() != descriptor.calling_tid()) continue;
    extra_capabilities &= ~thread.credentials().permitted_capabilities();
  }
  const proto::FileIdentity& expected = descriptor.executable_identity();
  if (extra_capabilities == 0 && identity.inode() == expected.inode() &&
      identity.file_system_id() == expected.file_system_id()) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(absl::StrFormat(
      "snapshot process %d has another program or more capabilities than process %d", pid,
      guest.pid));
}

bool IsUnconfinedLabel(absl::string_view label) {
  // AppArmor appends a newline, and before it the mode of every profile but its default one.
  if (label == "unconfined\n" || absl::EndsWith(label, " (unconfined)\n")) return true;
  // SELinux writes USER:ROLE:TYPE[:RANGE] and a null byte. A range of categories confines too.
  if (!absl::ConsumeSuffix(&label, absl::string_view("\0", 1))) return false;
  const std::vector<absl::string_view> fields = absl::StrSplit(label, absl::MaxSplits(':', 3));
  return fields.size() >= 3 &&
         (fields[2] == "unconfined_t" || fields[2] == "unconfined_service_t") &&
         (fields.size() == 3 || fields[3] == "s0" || fields[3] == "s0-s0:c0.c1023");
}

absl::Status CheckThreadConfinement(pid_t tid, absl::string_view status_text) {
  static const std::string kDaemonLabel = ReadSecurityLabel(getpid());
  if (const std::string label = ReadSecurityLabel(tid);
      label != kDaemonLabel && !IsUnconfinedLabel(label)) {
    return MakeRefusal(
        "thread %d has the security label %s, which its clone would lack; start the program "
        "without an AppArmor or SELinux profile",
        tid, absl::StripTrailingAsciiWhitespace(label.c_str()));
  }
  if (absl::StrContains(FindField(status_text, "x86_Thread_features"), "shstk")) {
    return MakeRefusal("thread %d has a shadow stack", tid);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
