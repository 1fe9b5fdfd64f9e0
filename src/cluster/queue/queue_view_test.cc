#include "cluster/queue/queue_view.h"

#include <gmock/gmock.h>

#include "store/queue_store.h"

namespace flockfork {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class QueueViewTest : public testing::Test {
 protected:
  QueueViewTest() {
    record_.set_phase(proto::ForkRecord::QUEUED);
    PutValue(GetRecordKey("a"), record_);
  }

  etcd::KeyValue MakeEvent(const std::string& key, const std::string& value = "") {
    etcd::KeyValue entry;
    entry.set_key(key);
    entry.set_value(value);
    entry.set_mod_revision(++revision_);
    return entry;
  }

  void PutValue(const std::string& key, const auto& value) {
    view_.ApplyPut(MakeEvent(key, EncodeRecord(value)), now_);
  }

  const std::string key_ = GetQueueEntryKey({}, "a", 1);
  const TimePoint now_{1h};
  int64_t revision_ = 0;
  proto::ForkRecord record_;
  QueueView view_;
};

TEST_F(QueueViewTest, PartialGrantOccupiesItsHostOnceAndAnticipatesTheRestForAWhile) {
  proto::QueueEntry entry = EncodeQueueRequest({.fork_id = "a", .max_clone_count = 3});
  entry.mutable_grant()->add_hosts()->set_name("host1");
  PutValue(key_, entry);
  EXPECT_EQ(view_.PrepareInput(now_).requests.at(0).request->max_clone_count, 2);
  EXPECT_THAT(view_.GetOccupancy().at("a").granted_host_names, ElementsAre("host1"));

  record_.set_phase(proto::ForkRecord::COMMITTED);
  record_.add_clone_hosts()->set_name("host1");
  PutValue(GetRecordKey("a"), record_);
  view_.PrepareInput(now_);
  EXPECT_THAT(view_.GetOccupancy().at("a").host_names, ElementsAre("host1"));
  EXPECT_THAT(view_.GetOccupancy().at("a").granted_host_names, IsEmpty());

  view_.ApplyDelete(MakeEvent(key_), now_);
  const QueueView::Input input = view_.PrepareInput(now_);
  EXPECT_TRUE(input.requests.at(0).is_anticipated);
  EXPECT_EQ(input.expiry_time, now_ + QueueView::kGrowthRequestTimeout);
  EXPECT_THAT(view_.PrepareInput(input.expiry_time).requests, IsEmpty());
  EXPECT_FALSE(view_.HasEntries());
}

TEST_F(QueueViewTest, StandbyWithoutACloneOccupiesMemory) {
  record_.set_phase(proto::ForkRecord::COMMITTED);
  record_.set_image_bytes(600 << 20);
  record_.add_clone_hosts()->set_name("host1");
  record_.add_memory_servers()->set_name("host2");
  PutValue(GetRecordKey("a"), record_);
  view_.PrepareInput(now_);
  proto::HostRecord host;
  host.mutable_host()->set_name("host2");
  host.set_memory_bytes(1000 << 20);
  const FreeCapacity capacity({&host, 1}, view_.GetOccupancy(), nullptr);
  EXPECT_TRUE(capacity.HasRoom("host2", {.memory_bytes = 200 << 20}));
  EXPECT_FALSE(capacity.HasRoom("host2", {.memory_bytes = 500 << 20}));
}

TEST_F(QueueViewTest, ParentCountsAgainstMaxForkCountOnlyFromTheCommit) {
  proto::HostRecord host;
  host.mutable_host()->set_name("host0");
  host.set_memory_bytes(1000 << 20);
  host.set_max_fork_count(1);
  *record_.mutable_parent_host() = *record_.add_memory_servers() = host.host();
  for (const auto phase : {proto::ForkRecord::QUEUED, proto::ForkRecord::COMMITTED}) {
    record_.set_phase(phase);
    PutValue(GetRecordKey("a"), record_);
    view_.PrepareInput(now_);
    EXPECT_EQ(FreeCapacity({&host, 1}, view_.GetOccupancy(), nullptr).HasRoom("host0", {}),
              phase == proto::ForkRecord::QUEUED);
  }
}

TEST_F(QueueViewTest, RefusingHostIsExcludedOnlyUntilTheRetry) {
  PutValue(key_, EncodeQueueRequest({.fork_id = "a",
                                     .placement = {.excluded_hosts = {"host0"}},
                                     .refusing_hosts = {"host0", "host1"}}));
  const QueueView::Input input = view_.PrepareInput(now_);
  EXPECT_EQ(input.requests.at(0).request->placement.excluded_hosts.size(), 2);
  EXPECT_THAT(
      view_.PrepareInput(input.expiry_time).requests.at(0).request->placement.excluded_hosts,
      ElementsAre("host0"));
}

}  // namespace
}  // namespace flockfork
