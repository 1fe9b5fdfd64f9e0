// The list of a group's members, which the server replicates to them as a log of changes. A join or
// a removal thus costs each member six bytes, whatever the size of the group.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "proto/transport.pb.h"
#include "transport/peer_group.h"

namespace flockfork {

// The members in ascending order.
using MemberList = std::shared_ptr<const std::vector<Endpoint>>;

// The server's side. Each change has the next version.
class MemberListLog {
 public:
  // Adds `endpoint` if it is not a member, and otherwise removes it.
  void ToggleMember(Endpoint endpoint);

  // Writes as many of the changes after `known_version` as fit in one message, and returns the
  // version to which they lead.
  uint32_t WriteUpdate(uint32_t known_version, proto::MemberListUpdate& update) const;

  uint32_t GetVersion() const { return empty_version_ + changes_.size(); }
  const std::vector<Endpoint>& GetMembers() const { return members_; }

 private:
  std::vector<Endpoint> members_;
  // Applied to an empty list, which has `empty_version_`, they give `members_`.
  std::vector<Endpoint> changes_;
  uint32_t empty_version_ = 0;
};

// A member's side.
class MemberListReplica {
 public:
  // Ignores changes that it has applied, and those that follow a lost update.
  void ApplyUpdate(const proto::MemberListUpdate& update);

  uint32_t GetVersion() const { return version_; }
  // The last list that was the server's latest when it was sent. Never null.
  const MemberList& GetMemberList() const { return member_list_; }

 private:
  std::vector<Endpoint> members_;
  uint32_t version_ = 0;
  MemberList member_list_ = std::make_shared<std::vector<Endpoint>>();
};

}  // namespace flockfork
