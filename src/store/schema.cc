#include "store/schema.h"

#include <absl/strings/escaping.h>

#include "protocol/guest_protocol.h"

namespace flockfork {

std::string GetShutdownKey(const proto::HostReference& host) {
  return absl::StrFormat("%s%s/%016x", kShutdownPrefix, host.name(), host.incarnation());
}

std::string GetForkPrefix(const std::string& fork_id) {
  return absl::StrCat(kAllForksPrefix, fork_id, "/");
}

std::string ExtractForkId(const std::string& key) {
  if (!key.starts_with(kAllForksPrefix)) return "";
  const size_t offset = std::strlen(kAllForksPrefix);
  return key.substr(offset, key.find('/', offset) - offset);
}

std::string GetRecordKey(const std::string& fork_id) { return GetForkPrefix(fork_id) + "record"; }

std::string GetCoordinatorKey(const std::string& fork_id) {
  return GetForkPrefix(fork_id) + "coordinator";
}

std::string GetMemberKey(const std::string& fork_id, uint32_t member_id) {
  return absl::StrCat(GetForkPrefix(fork_id), "members/", member_id);
}

std::string GetJobPrefix(const std::string& fork_id) {
  return absl::StrCat("/flockfork/jobs/", fork_id, "/");
}

std::string GetReplicaPrefix(const std::string& host_name) {
  return absl::StrCat("/flockfork/replicas/", host_name, "/");
}

std::string GetReplicaKey(const std::string& host_name, const std::string& fork_id,
                          uint32_t clone_id) {
  return absl::StrCat(GetReplicaPrefix(host_name), fork_id, "/", clone_id);
}

absl::Status ValidateForkId(const std::string& fork_id) {
  const bool is_valid = !fork_id.empty() && fork_id.size() < guest_protocol::kForkIdCapacity &&
                        fork_id.find_first_not_of("0123456789abcdef-") == std::string::npos;
  return is_valid ? absl::OkStatus() : MakeForkNotFoundError(fork_id);
}

absl::Status MakeForkNotFoundError(const std::string& fork_id) {
  return absl::NotFoundError(absl::StrFormat("fork \"%s\" does not exist or has been removed",
                                             absl::CHexEscape(fork_id.substr(0, 64))));
}

bool IsRecordIntact(const etcd::KeyValue& entry) {
  const std::string& value = entry.value();
  if (HasChecksum(value)) return !HasWrongChecksum(entry.key(), value);
  // The tag of format_version, and a varint of one byte.
  return value.size() >= 2 && value[0] == '\x08' && static_cast<uint8_t>(value[1]) < 0x80;
}

absl::Status ForkDecoder::ApplyPut(const etcd::KeyValue& entry) {
  if (entry.key() == GetRecordKey(fork_id_)) {
    FF_ASSIGN_OR_RETURN(record_, DecodeRecord<proto::ForkRecord>(entry));
    record_revision_ = entry.mod_revision();
    has_seen_record_ = true;
  } else if (entry.key() == GetCoordinatorKey(fork_id_)) {
    has_coordinator_ = true;
  } else {
    FF_ASSIGN_OR_RETURN(auto member, DecodeRecord<proto::MemberRecord>(entry));
    if (!keeps_paging_samples_ && member.has_paging()) member.mutable_paging()->clear_samples();
    members_[entry.key()] = {std::move(member), entry.mod_revision()};
  }
  return absl::OkStatus();
}

void ForkDecoder::ApplyDelete(const std::string& key) {
  if (key == GetRecordKey(fork_id_)) record_revision_ = 0;
  if (key == GetCoordinatorKey(fork_id_)) has_coordinator_ = false;
}

void ForkDecoder::DeleteAllKeys() {
  record_revision_ = 0;
  has_coordinator_ = false;
}

ForkState ForkDecoder::GetState(int64_t revision) const {
  ForkState state = MakeInitialState(record_, record_revision_);
  state.has_coordinator = has_coordinator_;
  state.is_removed = has_seen_record_ && record_revision_ == 0;
  state.revision = revision;
  for (uint32_t member_id = 0; member_id < state.members.size(); ++member_id) {
    const auto entry = members_.find(GetMemberKey(fork_id_, member_id));
    if (entry == members_.end()) continue;
    state.members[member_id] = entry->second.record;
    state.member_revisions[member_id] = entry->second.revision;
  }
  return state;
}

}  // namespace flockfork
