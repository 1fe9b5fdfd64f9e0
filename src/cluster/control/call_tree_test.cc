#include "cluster/control/call_tree.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include <map>
#include <numeric>

namespace flockfork {
namespace {

std::vector<proto::HostReference> MakeHosts(size_t host_count) {
  std::vector<proto::HostReference> hosts(host_count);
  for (size_t index = 0; index < host_count; ++index) {
    hosts[index].set_name(absl::StrCat("host", index));
  }
  return hosts;
}

std::map<std::string, std::string> FindForwarders(const std::vector<proto::HostReference>& hosts) {
  std::map<std::string, std::string> forwarders;
  for (const auto& group : GroupHosts(hosts, /*min_tree_host_count=*/24)) {
    for (const size_t index : group) forwarders[hosts[index].name()] = hosts[group.front()].name();
  }
  return forwarders;
}

TEST(GroupHostsTest, CallsFewHostsDirectly) {
  EXPECT_THAT(GroupHosts(MakeHosts(23), /*min_tree_host_count=*/24), testing::SizeIs(23));
}

TEST(GroupHostsTest, PutsEachOf256HostsInOneOf11Groups) {
  const auto groups = GroupHosts(MakeHosts(256), /*min_tree_host_count=*/24);
  EXPECT_THAT(groups, testing::SizeIs(11));
  std::vector<size_t> indexes;
  for (const auto& group : groups) {
    EXPECT_LE(group.size(), 46);
    indexes.insert(indexes.end(), group.begin(), group.end());
  }
  std::vector<size_t> expected_indexes(256);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  EXPECT_THAT(indexes, testing::UnorderedElementsAreArray(expected_indexes));
}

TEST(GroupHostsTest, ForwardersDoNotDependOnTheOrderOfTheHosts) {
  const std::vector<proto::HostReference> hosts = MakeHosts(64);
  EXPECT_EQ(FindForwarders(hosts), FindForwarders({hosts.rbegin(), hosts.rend()}));
}

}  // namespace
}  // namespace flockfork
