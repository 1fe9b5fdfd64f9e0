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
      hosts_[index].set_platform(request_.platform.SerializeAsString());
    }
  }

  std::vector<std::string> RankNames() const {
    std::vector<std::string> names;
    for (const Candidate& candidate : RankHosts(hosts_, clone_counts_, request_).candidates) {
      names.push_back(candidate.host.name());
    }
    return names;
  }

  std::vector<proto::HostRecord> hosts_;
  absl::flat_hash_map<std::string, uint32_t> clone_counts_;
  PlacementRequest request_;
};

TEST_F(PlacementTest, LoadOutranksAffinityAndLastResortOutranksLoad) {
  const std::vector<std::string> idle_order = RankNames();
  clone_counts_[idle_order[0]] = 1;
  request_.last_resort_hosts.insert(idle_order[1]);
  const std::vector<std::string> order = RankNames();
  EXPECT_EQ(order[0], idle_order[2]);
  EXPECT_EQ(order[98], idle_order[0]);
  EXPECT_EQ(order[99], idle_order[1]);
}

TEST_F(PlacementTest, WarmthOutranksAffinityAndForAStandbyAlsoLoad) {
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
  clone_counts_["host3"] = 1;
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

TEST_F(PlacementTest, AffinityKeysSpreadOverAllHosts) {
  std::map<std::string, int> first_choice_counts;
  for (request_.affinity_key = 0; request_.affinity_key < 1500; ++request_.affinity_key) {
    ++first_choice_counts[RankNames().front()];
  }
  EXPECT_THAT(first_choice_counts, testing::SizeIs(100));
  EXPECT_THAT(first_choice_counts, testing::Each(testing::Pair(testing::_, testing::Lt(40))));
}

TEST_F(PlacementTest, SkipsExcludedDrainingAndIncompatibleHostsAndSaysWhy) {
  request_.excluded_hosts.insert("host0");
  hosts_[1].set_is_draining(true);
  hosts_[2].set_is_draining(true);
  hosts_[3].clear_platform();
  const Placement placement = RankHosts(hosts_, clone_counts_, request_);
  EXPECT_THAT(placement.candidates, testing::SizeIs(96));
  EXPECT_THAT(SummarizeRefusals(placement.refusals),
              testing::AllOf(testing::HasSubstr("; host1 and 1 more: draining"),
                             testing::HasSubstr("; host3: ")));
}

}  // namespace
}  // namespace flockfork
