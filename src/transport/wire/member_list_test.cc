#include "transport/wire/member_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Endpoint GetEndpoint(uint32_t index) { return {index + 1, 7421}; }

MemberListLog CreateLog(uint32_t member_count) {
  MemberListLog log;
  for (uint32_t index = 0; index < member_count; ++index) log.ToggleMember(GetEndpoint(index));
  return log;
}

proto::MemberListUpdate CreateUpdate(const MemberListLog& log, uint32_t known_version) {
  proto::MemberListUpdate update;
  log.WriteUpdate(known_version, update);
  return update;
}

TEST(MemberListTest, OneChangeTakesSixBytesInALargeGroup) {
  MemberListLog log = CreateLog(1000);
  const uint32_t known_version = log.GetVersion();
  log.ToggleMember(GetEndpoint(7));
  EXPECT_EQ(CreateUpdate(log, known_version).changes().size(), 6);
}

TEST(MemberListTest, RepeatedChangesAreAppliedOnce) {
  MemberListLog log = CreateLog(2);
  MemberListReplica replica;
  replica.ApplyUpdate(CreateUpdate(log, 0));
  log.ToggleMember(GetEndpoint(0));
  log.ToggleMember(GetEndpoint(5));
  replica.ApplyUpdate(CreateUpdate(log, 0));
  replica.ApplyUpdate(CreateUpdate(log, 0));
  EXPECT_THAT(*replica.GetMemberList(), ElementsAre(GetEndpoint(1), GetEndpoint(5)));
}

TEST(MemberListTest, IncompleteMemberListIsNotPublished) {
  const MemberListLog log = CreateLog(256);
  MemberListReplica replica;
  replica.ApplyUpdate(CreateUpdate(log, 0));
  EXPECT_THAT(*replica.GetMemberList(), IsEmpty());
  replica.ApplyUpdate(CreateUpdate(log, replica.GetVersion()));
  EXPECT_EQ(*replica.GetMemberList(), log.GetMembers());
}

TEST(MemberListTest, ReplicaConvergesAcrossLostUpdatesAndCompactions) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  MemberListLog log;
  MemberListReplica replica;
  for (int round = 0; round < 200; ++round) {
    for (size_t count = random() % 100; count > 0; --count) {
      log.ToggleMember(GetEndpoint(random() % 400));
    }
    for (uint32_t version = replica.GetVersion(); version != log.GetVersion();) {
      proto::MemberListUpdate update;
      version = log.WriteUpdate(version, update);
      if (random() % 3 != 0) replica.ApplyUpdate(update);
    }
    if (replica.GetVersion() == log.GetVersion()) {
      ASSERT_EQ(*replica.GetMemberList(), log.GetMembers()) << "round=" << round;
    }
  }
  EXPECT_GT(replica.GetVersion(), 9000);
}

}  // namespace
}  // namespace flockfork
