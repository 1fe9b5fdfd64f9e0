#include "checkpoint/confinement/mount_plan.h"

#include <gmock/gmock.h>

#include "process/mounts.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

const std::string kHostText =
    "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
    "2 1 0:2 / /proc rw - proc proc rw\n"
    "3 1 0:3 /export /home rw - nfs server:/export rw\n"
    "4 3 0:4 / /home/a/disk rw - ext4 /dev/sdb rw\n";

const std::string kSystemText =
    "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
    "2 1 0:2 / /sys rw master:1 - sysfs sysfs rw\n";

// Returns "MOUNT_POINT=SOURCE" for each mount, with "*" if it is recursive and "?" if optional.
std::vector<std::string> FormatPlan(const std::string& guest_text,
                                    const std::string& host_text = kHostText) {
  std::vector<std::string> lines;
  for (const proto::Mount& mount : PlanMounts(MountTable(guest_text), MountTable(host_text))) {
    lines.push_back(absl::StrCat(mount.mount_point(), "=", mount.host_path(),
                                 mount.file_system_type(), mount.is_recursive() ? "*" : "",
                                 mount.is_optional() ? "?" : ""));
  }
  return lines;
}

TEST(MountPlanTest, EachMountHasAPathOfTheHost) {
  EXPECT_THAT(FormatPlan(kHostText + "5 1 8:1 /jobs/7\\040a /tmp rw - ext4 /dev/sda1 rw\n"),
              ElementsAre("/=/*", "/home=/home*?", "/home/a/disk=/home/a/disk*?", "/proc=proc",
                          "/tmp=/jobs/7 a*"));
}

TEST(MountPlanTest, SystemAndAutomaticMountsBecomeRecursiveMounts) {
  const std::string text = kSystemText +
                           "3 2 0:3 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n"
                           "4 1 0:4 / /home rw - autofs auto.home rw\n"
                           "5 4 0:5 / /home/a rw - nfs server:/a rw\n";
  EXPECT_THAT(FormatPlan(text, text), ElementsAre("/=/*", "/home=/home*?", "/sys=/sys*?"));
}

TEST(MountPlanTest, CoveredMountsAreOmitted) {
  EXPECT_THAT(FormatPlan(kHostText + "5 3 0:9 / /home rw - tmpfs tmpfs rw\n"),
              ElementsAre("/=/*", "/home=", "/proc=proc"));
  EXPECT_THAT(FormatPlan(kHostText + "5 3 0:9 / /home/a rw - tmpfs tmpfs rw\n"),
              ElementsAre("/=/*", "/home=/home*?", "/home/a=", "/proc=proc"));
}

TEST(MountPlanTest, MountThatTheGuestLacksIsNotIncluded) {
  EXPECT_THAT(FormatPlan(kHostText.substr(0, kHostText.find("4 3 "))),
              ElementsAre("/=/*", "/home=/home?", "/proc=proc"));
}

TEST(MountPlanTest, ReadOnlyMountOfTheHostIsListed) {
  const std::string text = kSystemText + "5 2 0:9 / /sys/a rw - tmpfs tmpfs ro\n";
  EXPECT_THAT(FormatPlan(text, text), ElementsAre("/=/*", "/sys=/sys*?", "/sys/a=/sys/a*?"));
  EXPECT_EQ(PlanMounts(MountTable(text), MountTable(text)).at(2).recursive_attributes(),
            MOUNT_ATTR_RDONLY);
}

TEST(MountPlanTest, OnlyPeerGroupOfTheHostReceivesItsMounts) {
  const auto create_table = [](const std::string& tags) {
    return MountTable("1 0 8:1 / / rw" + tags + " - ext4 /dev/sda1 rw\n");
  };
  const std::tuple<const char*, const char*, bool> cases[] = {
      {" shared:1", " shared:1", true},
      {" master:1", " shared:1", true},
      {" shared:7 master:1", " shared:1", true},
      {" master:7 propagate_from:1", " shared:1", true},
      {" master:1", " shared:5 master:1", true},
      {"", " shared:1", false},
      {" shared:7", " shared:1", false},
      {" master:7", " shared:1", false},
      {" shared:7", "", false}};
  for (const auto& [guest_tags, host_tags, expected] : cases) {
    EXPECT_EQ(PlanMounts(create_table(guest_tags), create_table(host_tags)).at(0).receives_mounts(),
              expected)
        << "guest:" << guest_tags << ", host:" << host_tags;
  }
}

TEST(MountPlanTest, PrivateMountBelowSlaveMountIsListed) {
  const std::string guest_text = kSystemText + "3 2 0:3 / /sys/a rw - tmpfs tmpfs rw\n";
  const std::string host_text = kSystemText + "3 2 0:3 / /sys/a rw shared:2 - tmpfs tmpfs rw\n";
  EXPECT_THAT(FormatPlan(host_text, host_text), ElementsAre("/=/*", "/sys=/sys*?"));
  EXPECT_THAT(FormatPlan(guest_text, guest_text), ElementsAre("/=/*", "/sys=/sys*?"));
  ASSERT_THAT(FormatPlan(guest_text, host_text),
              ElementsAre("/=/*", "/sys=/sys*?", "/sys/a=/sys/a*?"));
  EXPECT_FALSE(PlanMounts(MountTable(guest_text), MountTable(host_text)).at(2).receives_mounts());
}

TEST(MountPlanTest, IdMappedMountIsNotReplacedWithItsUnmappedSource) {
  EXPECT_THAT(FormatPlan(kHostText + "5 1 8:1 /data /mnt rw,idmapped - ext4 /dev/sda1 rw\n"),
              testing::Contains("/mnt="));
}

TEST(MountPlanTest, SourceThatTheDaemonCannotNameHasNoPath) {
  EXPECT_THAT(FormatPlan("9 8 0:9 / / rw - overlay overlay ro\n"
                         "10 9 0:3 /export/b /bound rw - nfs server:/export rw\n"
                         "11 9 8:1 /home/b /covered rw - ext4 /dev/sda1 rw\n"
                         "12 9 8:1 /etc//deleted /deleted rw - ext4 /dev/sda1 rw\n"
                         "13 9 0:3 /exported /other rw - nfs server:/exported rw\n"),
              ElementsAre("/=", "/bound=/home/b*", "/covered=", "/deleted=", "/other="));
}

}  // namespace
}  // namespace flockfork
