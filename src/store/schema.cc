#include "store/schema.h"

#include <absl/strings/escaping.h>

#include "base/guest_protocol.h"

namespace flockfork {
namespace {

proto::MemberRecord MakeDefaultMember(const proto::ForkRecord& record, int member_id) {
  proto::MemberRecord member;
  member.set_attempt(1);
  *member.mutable_host() =
      member_id == 0 ? record.parent_host() : record.clone_hosts(member_id - 1);
  return member;
}

}  // namespace

std::string GetForkPrefix(const std::string& fork_id) {
  return absl::StrCat("/flockfork/forks/", fork_id, "/");
}

std::string GetRecordKey(const std::string& fork_id) { return GetForkPrefix(fork_id) + "record"; }

std::string GetCoordinatorKey(const std::string& fork_id) {
  return GetForkPrefix(fork_id) + "coordinator";
}

std::string GetMemberKey(const std::string& fork_id, uint32_t member_id) {
  return absl::StrCat(GetForkPrefix(fork_id), "members/", member_id);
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

ForkDecoder::ForkDecoder(const std::string& fork_id) : fork_id_(fork_id) {}

absl::Status ForkDecoder::ApplyPut(const etcd::KeyValue& entry) {
  if (entry.key() == GetRecordKey(fork_id_)) {
    FF_ASSIGN_OR_RETURN(record_, DecodeRecord<proto::ForkRecord>(entry));
    record_revision_ = entry.mod_revision();
    has_seen_record_ = true;
  } else if (entry.key() == GetCoordinatorKey(fork_id_)) {
    has_coordinator_ = true;
  } else {
    FF_ASSIGN_OR_RETURN(auto member, DecodeRecord<proto::MemberRecord>(entry));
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
  ForkState state{.record = record_,
                  .record_revision = record_revision_,
                  .has_coordinator = has_coordinator_,
                  .is_removed = has_seen_record_ && record_revision_ == 0,
                  .revision = revision};
  for (int member_id = 0; member_id <= record_.clone_hosts_size(); ++member_id) {
    const auto entry = members_.find(GetMemberKey(fork_id_, member_id));
    const bool has_key = entry != members_.end();
    state.members.push_back(has_key ? entry->second.record : MakeDefaultMember(record_, member_id));
    state.member_revisions.push_back(has_key ? entry->second.revision : 0);
  }
  return state;
}

}  // namespace flockfork
