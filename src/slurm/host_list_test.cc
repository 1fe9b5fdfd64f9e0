#include "slurm/host_list.h"

#include <gmock/gmock.h>

#include "slurm/default_clone_hosts.h"

namespace flockfork {
namespace {

TEST(HostListTest, ExpandsEveryForm) {
  const std::pair<const char*, HostNameSet> cases[] = {
      {"", {}},
      {"a, b,,a c.example", {"a", "b", "c.example"}},
      {"n[01-03,7]", {"n01", "n02", "n03", "n7"}},
      {"n[9-10],m[099-100]", {"n9", "n10", "m099", "m100"}},
      {"gpu-[1-2]-[a,b]", {"gpu-1-a", "gpu-1-b", "gpu-2-a", "gpu-2-b"}},
      {"[1-2][0-1].x", {"10.x", "11.x", "20.x", "21.x"}},
      {"n[4294967294-4294967295]", {"n4294967294", "n4294967295"}},
  };
  for (const auto& [host_list, expected] : cases) {
    EXPECT_EQ(ExpandHostList(host_list), absl::StatusOr<HostNameSet>(expected)) << host_list;
  }
}

TEST(HostListTest, RefusesMalformedAndOversizedLists) {
  const std::pair<std::string, const char*> cases[] = {
      {"n[1-2", "not closed"},
      {"n1]", "character"},
      {"n\n", "character"},
      {"n[]", "range"},
      {"n[3-1]", "range"},
      {"n[a-c]", "range"},
      {"n[1-[2]]", "range"},
      {"n[1-99999999999]", "range"},
      {"n[0-4294967295]", "more than 16384 names"},
      {"n[1-999][1-999]", "more than 16384 names"},
      {std::string(254, 'n'), "more than 253 characters"},
      {std::string(100, 'n') + "[1-9999]", "in total"},
      {",", "no name"},
  };
  for (const auto& [host_list, expected] : cases) {
    EXPECT_THAT(ExpandCloneHosts(host_list).status().ToString(), testing::HasSubstr(expected));
  }
}

TEST(HostListTest, ShortNameMatchesAnyDomain) {
  const HostNameSet names = {"n1", "n2.a", "n3-ib"};
  for (const char* name : {"n1", "n1.a.b", "n2", "n2.a"}) EXPECT_TRUE(ContainsHost(names, name));
  for (const char* name : {"n", "n10", "n2.b", "n3"}) EXPECT_FALSE(ContainsHost(names, name));
}

TEST(HostListTest, DefaultPrefersTheVariableToAllComponentsToOneComponent) {
  const auto get_default_with = [](const char* name, const char* value) {
    setenv(name, value, /*replace=*/1);  // NOLINT(concurrency-mt-unsafe)
    std::string host_list;
    VisitDefaultCloneHosts([&](std::string_view part) { host_list += part; });
    return host_list;
  };
  EXPECT_EQ(get_default_with("SLURM_JOB_NODELIST", "a[1-2]"), "a[1-2]");
  EXPECT_EQ(get_default_with("SLURM_JOB_NODELIST_HET_GROUP_0", "b"), "b");
  EXPECT_EQ(get_default_with("SLURM_JOB_NODELIST_HET_GROUP_1", "c"), "b,c");
  EXPECT_EQ(get_default_with("FLOCKFORK_CLONE_HOSTS", ""), "b,c");
  EXPECT_EQ(get_default_with("FLOCKFORK_CLONE_HOSTS", "all"), "all");
}

TEST(HostListTest, CompressedNamesExpandToTheSameNames) {
  const HostNameSet names =
      ExpandHostList("login,a.b7,n[1-120,130,007],9,x12345678901[1-3],c[00001-16000]-ib.dc1.org")
          .value();
  const std::vector<std::string> patterns = CompressHostNames(names);
  EXPECT_LT(patterns.size(), 10);
  EXPECT_EQ(ExpandHostPatterns(patterns), names);
}

}  // namespace
}  // namespace flockfork
