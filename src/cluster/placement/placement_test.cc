#include "cluster/placement/placement.h"

#include <gmock/gmock.h>

#include "process/platform.h"

namespace flockfork {
namespace {

class PlacementTest : public testing::Test {
 protected:
  PlacementTest() : hosts_(100) {
    request_.platform = DetectPlatform();
    for (size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index].mutable_host()->set_name("host" + std::to_string(index));
      hosts_[index].set_memory_bytes(uint64_t{8} << 30);
      hosts_[index].set_core_count(4);
      hosts_[index].set_platform(request_.platform.SerializeAsString());
    }
  }

  std::vector<std::string> RankNames() const {
    std::vector<std::string> names;
    for (const Candidate& candidate : RankHosts(hosts_, usage_, request_).candidates) {
      names.push_back(candidate.host.name());
    }
    return names;
  }

  std::vector<proto::HostRecord> hosts_;
  PoolUsage usage_;
  PlacementRequest request_;
};

TEST_F(PlacementTest, LoadOutranksAffinityAndLastResortOutranksLoad) {
  const std::vector<std::string> idle_order = RankNames();
  usage_[idle_order[0]].AddClone({});
  request_.last_resort_hosts.insert(idle_order[1]);
  const std::vector<std::string> order = RankNames();
  EXPECT_EQ(order[0], idle_order[2]);
  EXPECT_EQ(order[98], idle_order[0]);
  EXPECT_EQ(order[99], idle_order[1]);
}

TEST_F(PlacementTest, CacheAffinityOutranksAffinityRankAndForAStandbyAlsoLoad) {
  const auto add_image = [&](size_t host_index, uint64_t affinity_key, uint64_t resident_mib) {
    auto& index = *hosts_[host_index].mutable_images()->add_warm_indexes();
    index.set_affinity_key(affinity_key);
    index.set_resident_bytes(resident_mib << 20);
  };
  request_.affinity_key = 7;
  for (const size_t host_index : {1, 2, 3}) add_image(host_index, 7, 1000);
  add_image(5, 7, 499);
  add_image(6, 8, 5000);
  for (const size_t host_index : {1, 3, 4}) {
    hosts_[host_index].mutable_host()->set_incarnation(host_index);
    request_.recent_hosts.insert(host_index);
  }
  usage_["host3"].AddClone({});
  EXPECT_THAT(FindWarmHosts(hosts_, 7), testing::UnorderedElementsAre("host1", "host2", "host3"));
  std::vector<std::string> order = RankNames();
  EXPECT_EQ(order.back(), "host3");
  order.resize(3);
  EXPECT_THAT(order, testing::ElementsAre("host1", "host2", "host4"));

  request_.is_for_standby = true;
  request_.last_resort_hosts.insert("host1");
  order = RankNames();
  order.resize(3);
  EXPECT_THAT(order, testing::ElementsAre("host3", "host2", "host4"));
}

TEST_F(PlacementTest, StatedCoresTakeTheBestFitAndFullHostsComeLast) {
  request_.demand.core_count = 2;
  request_.allowed_hosts = {"host1", "host2", "host3", "host4"};
  usage_["host1"].AddClone({.core_count = 3});
  usage_["host3"].AddClone({.core_count = 2});
  hosts_[4].set_core_count(1);
  EXPECT_THAT(RankNames(), testing::ElementsAre("host3", "host2", "host1"));
  EXPECT_EQ(SummarizeRefusals(RankHosts(hosts_, usage_, request_).refusals),
            "; host0 and 95 more: outside the clone hosts or the Slurm allocation; host4: short of "
            "cores: 2 needed, 1 of "
            "core_count=1 free");
  request_.is_for_standby = true;
  EXPECT_THAT(RankNames(), testing::UnorderedElementsAreArray(request_.allowed_hosts));
}

TEST(CloneHostsTest, NestedForkCanOnlyNarrowTheList) {
  proto::CloneRequirements enclosing;
  proto::CloneRequirements nested;
  for (const char* name : {"a", "b"}) enclosing.add_host_names(name);
  for (const char* name : {"b", "c"}) nested.add_host_names(name);
  EXPECT_TRUE(InheritCloneHosts(enclosing, nested).ok());
  EXPECT_THAT(nested.host_names(), testing::ElementsAre("b"));
  nested.set_host_names(0, "c");
  EXPECT_TRUE(absl::IsInvalidArgument(InheritCloneHosts(enclosing, nested)));
}

TEST_F(PlacementTest, AffinityKeysSpreadOverAllHosts) {
  std::map<std::string, int> first_choice_counts;
  for (request_.affinity_key = 0; request_.affinity_key < 1500; ++request_.affinity_key) {
    ++first_choice_counts[RankNames().front()];
  }
  EXPECT_THAT(first_choice_counts, testing::SizeIs(100));
  EXPECT_THAT(first_choice_counts, testing::Each(testing::Pair(testing::_, testing::Lt(40))));
}

TEST_F(PlacementTest, HostOfEarlierReleaseIsRefusedUnlikeOneWithAnotherKernelBuild) {
  hosts_.resize(2);
  hosts_[1].set_max_clone_count(4);
  request_.platform.set_vdso_digest("other");
  const Placement placement = RankHosts(hosts_, usage_, request_);
  EXPECT_THAT(placement.refusals.at("host0"), testing::HasSubstr("install the same release"));
  EXPECT_FALSE(placement.refusals.contains("host1"));
}

TEST_F(PlacementTest, SkipsExcludedDrainingAndIncompatibleHostsAndSaysWhy) {
  request_.excluded_hosts.insert("host0");
  hosts_[1].set_is_draining(true);
  hosts_[2].set_is_draining(true);
  hosts_[3].clear_platform();
  const Placement placement = RankHosts(hosts_, usage_, request_);
  EXPECT_THAT(placement.candidates, testing::SizeIs(96));
  EXPECT_THAT(SummarizeRefusals(placement.refusals),
              testing::AllOf(testing::HasSubstr("; host1 and 1 more: draining"),
                             testing::HasSubstr("; host3: ")));
}

}  // namespace
}  // namespace flockfork
