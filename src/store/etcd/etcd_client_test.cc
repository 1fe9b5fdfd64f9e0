#include "store/etcd/etcd_client.h"

#include <absl/synchronization/mutex.h>
#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <map>

#include "base/parallel.h"
#include "store/etcd/etcd_requests.h"
#include "store/etcd/etcd_watcher.h"
#include "store/fork_store.h"
#include "store/schema.h"
#include "store/testing/fake_etcd.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

using Values = std::map<std::string, std::string>;
using ::testing::HasSubstr;

void RunOperation(EtcdClient& client, const etcd::Operation& operation) {
  GetValue(RunOperations(client, {operation}, GetTestDeadline()));
}

// The keys under "/a/" according to a watch.
class Mirror {
 public:
  explicit Mirror(EtcdClient& client)
      : watch_(client.GetWatcher().WatchPrefix("/a/", std::bind_front(&Mirror::Apply, this))) {}

  [[nodiscard]] bool WaitForValues(const Values& expected) {
    return WaitUntil([&] {
      const absl::MutexLock lock(&mutex_);
      return revision_ != 0 && values_ == expected;
    });
  }

 private:
  void Apply(const WatchUpdate& update) {
    const absl::MutexLock lock(&mutex_);
    EXPECT_GE(update.revision, std::exchange(revision_, update.revision));
    if (update.is_snapshot) values_.clear();
    for (const etcd::Event& event : update.events) {
      values_[event.entry().key()] = event.entry().value();
      if (event.type() == etcd::Event::DELETE) values_.erase(event.entry().key());
    }
  }

  absl::Mutex mutex_;
  Values values_ ABSL_GUARDED_BY(mutex_);
  int64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;
  std::unique_ptr<EtcdWatch> watch_;
};

TEST(EtcdClientTest, ReadsMoreKeysThanOnePageOrTransactionHolds) {
  TestEtcd etcd;
  std::vector<etcd::Operation> puts(2500);
  int index = 0;
  for (etcd::Operation& put : puts) put = MakePut(absl::StrCat("/a/", index++), "value");
  puts.push_back(MakePut("/a0", "outside the prefix"));
  GetValue(RunOperations(etcd.GetClient(), puts, GetTestDeadline()));
  EXPECT_EQ(GetValue(ReadAllEntries(etcd.GetClient(), "/a/", GetTestDeadline())).size(), 2500);
}

TEST(EtcdClientTest, RejectsEndpointsWithoutTlsOrPort) {
  const TemporaryDirectory directory;
  const auto channels = GetValue(ChannelPool::Create(IssueTestCertificate(directory.GetPath())));
  for (const char* endpoint : {"http://127.0.0.1:1", "127.0.0.1"}) {
    EXPECT_THAT(EtcdClient::Create(*channels, {endpoint}).status().ToString(),
                HasSubstr("does not have the form https://HOST:PORT"));
  }
}

TEST(EtcdClientTest, WatchFollowsPutsAndDeletesAcrossARestartAndACompaction) {
  TestEtcd etcd;
  RunOperation(etcd.GetClient(), MakePut("/a/1", "old"));
  const auto watching_client = etcd.CreateClient();
  Mirror mirror(*watching_client);
  ASSERT_TRUE(mirror.WaitForValues({{"/a/1", "old"}}));
  RunOperation(etcd.GetClient(), MakePut("/a/2", "new"));
  ASSERT_TRUE(mirror.WaitForValues({{"/a/1", "old"}, {"/a/2", "new"}}));

  etcd.KillMember(0);
  etcd.StartMember(0);
  RunOperation(etcd.GetClient(), MakeDelete("/a/1"));
  RunOperation(etcd.GetClient(), MakePut("/b", "other"));
  const auto range = GetValue(etcd.GetClient().ReadRange(MakeKeyRead("/b"), GetTestDeadline()));
  ASSERT_OK(etcd.GetClient().CompactHistory(range.header().revision(), GetTestDeadline()));
  EXPECT_TRUE(mirror.WaitForValues({{"/a/2", "new"}}));
}

TEST(EtcdClientTest, WatchesThatStartDuringWritesReachTheLastValue) {
  TestEtcd etcd;
  std::vector<std::unique_ptr<Mirror>> mirrors;
  for (int count = 1; count <= 40; ++count) {
    mirrors.push_back(std::make_unique<Mirror>(etcd.GetClient()));
    const Mirror short_lived(etcd.GetClient());
    RunOperation(etcd.GetClient(), MakePut("/a/count", absl::StrCat(count)));
  }
  for (const auto& mirror : mirrors) EXPECT_TRUE(mirror->WaitForValues({{"/a/count", "40"}}));
}

TEST(EtcdClientTest, WatchesLeaveAMemberWhoseDiskStalls) {
  TestEtcd etcd(3);
  // Each client selects a random member.
  std::vector<std::unique_ptr<EtcdClient>> clients(16);
  std::vector<std::unique_ptr<Mirror>> mirrors;
  for (auto& client : clients) {
    client = etcd.CreateClient();
    ASSERT_TRUE(mirrors.emplace_back(std::make_unique<Mirror>(*client))->WaitForValues({}));
  }
  etcd.StallDisk(0);
  RunOperation(etcd.GetClient(), MakePut("/a/1", "new"));
  for (const auto& mirror : mirrors) ASSERT_TRUE(mirror->WaitForValues({{"/a/1", "new"}}));
}

// Each client selects a random member.
std::vector<std::unique_ptr<EtcdClient>> CreateClients(const TestEtcd& etcd) {
  std::vector<std::unique_ptr<EtcdClient>> clients(16);
  for (auto& client : clients) client = etcd.CreateClient();
  return clients;
}

TEST(EtcdClientTest, DamagedMemberDecidesNoReadOrWrite) {
  TestEtcd etcd(3);
  RunOperation(etcd.GetClient(), MakePut("/a/1", "intact"));
  RunOperation(etcd.GetClient(), MakePut("/a/intact", "first"));
  etcd.RestartMember(0);
  etcd.DamageDatabase(0, "intact", "broken");
  etcd.RestartMember(0);
  for (const auto& client : CreateClients(etcd)) {
    const auto range = GetValue(client->ReadRange(MakeKeyRead("/a/1"), GetTestDeadline()));
    EXPECT_EQ(range.entries(0).value(), "intact");
  }
  for (const auto& client : CreateClients(etcd)) {
    const auto reads = GetValue(RunOperations(*client, {MakeCountRead("/a/i")}, GetTestDeadline()));
    EXPECT_EQ(reads.at(0).range().count(), 1);
  }
  for (const auto& client : CreateClients(etcd)) {
    EXPECT_FALSE(GetValue(RunOperationIf(*client, RequireRevision("/a/intact", 0),
                                         MakePut("/a/2", "second"), GetTestDeadline())));
  }
}

TEST(EtcdClientTest, WatchesOmitAnOutcomeThatOnlyADamagedMemberHasAccepted) {
  TestEtcd etcd(3);
  ForkStore store(etcd.GetClient());
  const auto create_member = [&](uint32_t clone_id, proto::MemberRecord::State state) {
    proto::MemberRecord member;
    member.set_state(state);
    return store.WriteMember("f", clone_id, member, 0, 0, GetTestDeadline()).status();
  };
  GetValue(store.WriteRecord(MakeTestRecord("f", 2), 0, 0, GetTestDeadline()));
  ASSERT_OK(create_member(1, proto::MemberRecord::FAILED));
  // etcd reads a database of under one page from a copy in memory.
  RunOperation(etcd.GetClient(), MakePut("/padding", std::string(8192, 'x')));
  etcd.RestartMember(0);

  std::atomic<size_t> current_view_count = 0;
  const auto check_state = [&, is_counted = false](const ForkState& state) mutable {
    EXPECT_EQ(state.members[1].state(), proto::MemberRecord::FAILED);
    if (state.member_revisions[2] != 0 && !std::exchange(is_counted, true)) ++current_view_count;
  };
  const auto clients = CreateClients(etcd);
  std::vector<std::unique_ptr<ForkWatch>> watches;
  for (const auto& client : clients) {
    watches.push_back(ForkStore(*client).WatchFork("f", check_state));
    // Snapshots arrive in the order of the watches.
    ASSERT_TRUE(Mirror(*client).WaitForValues({}));
  }
  // Changes the tag of mod_revision, which follows the key and its create_revision of 3.
  etcd.DamageDatabase(0, "/members/1\x10\x03\x18", "/members/1\x10\x03\x38");
  EXPECT_FALSE(create_member(1, proto::MemberRecord::SUCCEEDED).ok());
  ASSERT_OK(create_member(2, proto::MemberRecord::FAILED));
  EXPECT_TRUE(WaitUntil([&] { return current_view_count == clients.size(); }));
}

TEST(EtcdClientTest, OnlyMemberCannotChangeARecordOrItsKey) {
  TestEtcd etcd;
  for (const char* fork_id : {"aaaa", "bbbb", "cccc"}) {
    proto::ForkRecord record = MakeTestRecord(fork_id, 1);
    record.set_label(absl::StrCat("intact-", fork_id));
    GetValue(ForkStore(etcd.GetClient()).WriteRecord(record, 0, 0, GetTestDeadline()));
  }
  etcd.RestartMember(0);
  etcd.DamageDatabase(0, "intact-aaaa", "broken-aaaa");
  etcd.DamageDatabase(0, GetRecordKey("bbbb"), GetRecordKey("dddd"));
  etcd.RestartMember(0);
  GetValue(ForkStore(etcd.GetClient()).ReadFork("cccc", GetTestDeadline()));
  for (const char* fork_id : {"aaaa", "dddd"}) {
    EXPECT_THAT(
        ForkStore(etcd.GetClient()).ReadFork(fork_id, GetTestDeadline()).status().ToString(),
        HasSubstr("is corrupt"));
  }
}

TEST(EtcdClientTest, AnswerOfAMinorityIsNoAnswer) {
  TestEtcd etcd;
  const TestEtcd paused_etcd;
  paused_etcd.SignalMember(0, SIGSTOP);
  const auto client = GetValue(EtcdClient::Create(
      etcd.GetChannels(),
      {etcd.GetEndpoints()[0], paused_etcd.GetEndpoints()[0], PickLoopbackAddress() + ":1"}));
  EXPECT_EQ(RunOperations(*client, {MakePut("/a/1", "value")}, Clock::now() + 3s).status().code(),
            absl::StatusCode::kUnavailable);
  EXPECT_EQ(client->ReadRange(MakeKeyRead("/a/1"), Clock::now() + 3s).status().code(),
            absl::StatusCode::kUnavailable);
}

TEST(EtcdClientTest, ThreeOfFiveMembersConfirmAnAnswerAndTwoDoNot) {
  TestEtcd etcd(5);
  std::vector<std::string> endpoints = etcd.GetEndpoints();
  endpoints[0] = PickLoopbackAddress() + ":1";
  endpoints[1] = PickLoopbackAddress() + ":1";
  RunOperation(*GetValue(EtcdClient::Create(etcd.GetChannels(), endpoints)), MakePut("/a", "1"));
  endpoints[2] = PickLoopbackAddress() + ":1";
  const auto client = GetValue(EtcdClient::Create(etcd.GetChannels(), endpoints));
  EXPECT_EQ(client->ReadRange(MakeKeyRead("/a"), Clock::now() + 2s).status().code(),
            absl::StatusCode::kUnavailable);
}

TEST(EtcdClientTest, RepeatsAReadThatADeposedLeaderHasGranted) {
  FakeEtcd etcd;
  const auto read_revision = [&] {
    return GetValue(etcd.GetClient().ReadRange(MakeKeyRead("/a"), GetTestDeadline()))
        .header()
        .revision();
  };
  EXPECT_EQ(read_revision(), 1);
  // The stale response has the former term, and then the new one.
  for (const bool has_new_term : {false, true}) {
    etcd.stale_revision = etcd.revision++;
    etcd.stale_term = etcd.term++ + (has_new_term ? 1 : 0);
    EXPECT_EQ(read_revision(), etcd.revision);
  }
}

TEST(EtcdClientTest, StaleReadIsNoRollback) {
  FakeEtcd etcd;
  const auto read_key = [&] {
    return etcd.GetClient().ReadRange(MakeKeyRead("/a"), GetTestDeadline()).status().code();
  };
  etcd.revision = 5;
  EXPECT_EQ(read_key(), absl::StatusCode::kOk);
  etcd.stale_revision = 4;
  EXPECT_EQ(read_key(), absl::StatusCode::kUnavailable);
  EXPECT_EQ(read_key(), absl::StatusCode::kOk);
  etcd.revision = 4;
  EXPECT_EQ(read_key(), absl::StatusCode::kDataLoss);
}

// The daemon's handler exits, and its clients would take the error for a permanent one.
TEST(EtcdClientTest, NoCallReportsARollbackBeforeTheHandlerHasReturned) {
  FakeEtcd etcd;
  const auto read_key = [&] {
    return etcd.GetClient().ReadRange(MakeKeyRead("/a"), GetTestDeadline()).status().code();
  };
  std::future<absl::StatusCode> other_call;
  etcd.GetClient().SetRollbackHandler([&] {
    other_call = std::async(std::launch::async, read_key);
    EXPECT_EQ(other_call.wait_for(500ms), std::future_status::timeout);
  });
  etcd.revision = 5;
  EXPECT_EQ(read_key(), absl::StatusCode::kOk);
  etcd.revision = 4;
  EXPECT_EQ(read_key(), absl::StatusCode::kDataLoss);
  EXPECT_EQ(other_call.get(), absl::StatusCode::kDataLoss);
}

TEST(EtcdClientTest, NamesEtcdWhenItHasNoQuorum) {
  TestEtcd etcd(3);
  etcd.KillMember(0);
  etcd.KillMember(1);
  const absl::Status status =
      etcd.GetClient().ReadRange(MakeKeyRead("/a"), Clock::now() + 1s).status();
  EXPECT_EQ(status.code(), absl::StatusCode::kUnavailable);
  EXPECT_THAT(status.ToString(), HasSubstr("etcd is unavailable"));
}

// Pausing each member in turn hits the leader and the member in use. A write to a paused member
// times out and is applied late, which is the case of an unknown outcome.
TEST(EtcdClientTest, LosesAndRepeatsNoUpdateWhileMembersPause) {
  TestEtcd etcd(3);
  ForkStore store(etcd.GetClient());
  GetValue(store.WriteRecord(MakeTestRecord("f", 1), 0, 0, GetTestDeadline()));
  Mirror mirror(etcd.GetClient());
  std::atomic<int> next_token = 0;
  const auto append_token = [&](size_t) {
    const std::string token = absl::StrCat(next_token++);
    const auto append_once = [&](const proto::ForkRecord&, proto::MemberRecord& member) {
      for (const auto& attempt : member.earlier_attempts()) {
        if (attempt.host_name() == token) return false;
      }
      member.add_earlier_attempts()->set_host_name(token);
      return true;
    };
    EXPECT_OK(store.UpdateMember("f", 1, append_once, GetTestDeadline()).status());
  };
  for (int index = 0; index < 3; ++index) {
    const std::jthread writers([&] { RunInParallel(20, 4, append_token); });
    EXPECT_TRUE(WaitUntil([&] { return next_token > 20 * index + 4; }));
    etcd.SignalMember(index, SIGSTOP);
    RunOperation(etcd.GetClient(), MakePut("/a/paused", absl::StrCat(index)));
    EXPECT_TRUE(mirror.WaitForValues({{"/a/paused", absl::StrCat(index)}}));
    etcd.SignalMember(index, SIGCONT);
  }
  EXPECT_EQ(GetValue(store.ReadFork("f", GetTestDeadline())).members[1].earlier_attempts_size(),
            60);
}

}  // namespace
}  // namespace flockfork
