#include "files/view/view_plan.h"

#include <gmock/gmock.h>

#include "checkpoint/confinement/mount_plan.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kMachineText =
    "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
    "2 1 0:2 / /dev rw - devtmpfs dev rw\n"
    "3 2 0:3 / /dev/shm rw - tmpfs tmpfs rw\n";
const std::string kHomeText = "4 1 0:4 / /home rw - nfs4 server:/home rw\n";

struct PlanCase {
  std::string parent_host_text = kMachineText;
  std::string clone_host_text = kMachineText;
  std::string container_text;
  bool is_same_machine = false;
  ViewPolicy policy;
};

// Returns "MOUNT_POINT SOURCE" for each mount, with "+" for an overlay.
std::vector<std::string> FormatViewPlan(const PlanCase& plan_case) {
  const MountTable daemon(plan_case.parent_host_text);
  const bool has_own_mounts = !plan_case.container_text.empty();
  proto::Descriptor descriptor;
  descriptor.mutable_confinement()->set_has_own_mounts(has_own_mounts);
  for (proto::Mount& mount :
       PlanMounts(has_own_mounts ? MountTable(plan_case.container_text) : daemon, daemon)) {
    if (!plan_case.is_same_machine) mount.set_machine_key("another machine");
    *descriptor.add_mounts() = mount;
  }
  constexpr const char* kSourceNames[] = {"new", "host", "shared", "served"};
  std::vector<std::string> lines;
  for (const auto& [path, entry] :
       PlanView(descriptor, MountTable(plan_case.clone_host_text), plan_case.policy)) {
    lines.push_back(absl::StrCat(path, " ", kSourceNames[static_cast<int>(entry.source)],
                                 entry.has_overlay ? "+" : ""));
  }
  return lines;
}

TEST(ViewPlanTest, HostWithTheSameMountsNeedsNone) {
  EXPECT_THAT(FormatViewPlan({.is_same_machine = true}), IsEmpty());
}

TEST(ViewPlanTest, MountThatOnlyTheCloneHostHasIsOmitted) {
  EXPECT_THAT(
      FormatViewPlan({.clone_host_text = kMachineText + kHomeText, .is_same_machine = true}),
      ElementsAre("/ shared", "/dev host", "/dev/shm shared"));
}

TEST(ViewPlanTest, NetworkMountIsSharedOnlyWithTheSameExport) {
  const std::pair<std::string, std::string> cases[] = {
      {"9 1 0:9 / /home rw - nfs server:/home/ rw\n", "shared"},
      {"9 1 0:9 / /home rw - autofs systemd-1 rw\n", "shared"},
      {"9 1 0:4 / /home rw - nfs4 other:/home rw\n", "served"},
      {"9 1 0:4 /a /home rw - nfs4 server:/home rw\n", "served"},
      {"9 1 0:4 / /home rw - ext4 server:/home rw\n", "served"},
      {"", "served"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(FormatViewPlan({kMachineText + kHomeText, kMachineText + text}),
                ElementsAre("/ served", "/dev host", "/dev/shm served", "/home " + expected))
        << text;
  }
}

TEST(ViewPlanTest, TunnelToAServerProvesNothing) {
  const std::string text = kMachineText + "4 1 0:4 / /efs rw - nfs4 127.0.0.1:/ rw\n";
  EXPECT_THAT(FormatViewPlan({text, text}), testing::Contains("/efs served"));
}

TEST(ViewPlanTest, EqualOperatingSystemSuppliesUsrWithoutLocalFiles) {
  const std::string text = kMachineText + "4 1 8:2 / /usr/share/genomes rw - ext4 /dev/sdb rw\n";
  const ViewPolicy policy{.host_paths = {{"/etc/hosts"}}, .has_same_operating_system = true};
  EXPECT_THAT(FormatViewPlan({.parent_host_text = text, .policy = policy}),
              ElementsAre("/ served", "/dev host", "/dev/shm served", "/etc/hosts host",
                          "/usr shared", "/usr/local served", "/usr/share/genomes served"));
  EXPECT_THAT(FormatViewPlan({.container_text = "7 6 0:7 / / rw - tmpfs tmpfs rw\n"
                                                "8 7 8:1 /usr /usr ro - ext4 /dev/sda1 rw\n",
                              .policy = policy}),
              ElementsAre("/ served", "/usr shared", "/usr/local served"));
}

TEST(ViewPlanTest, ImageOfAContainerHasNoPathOfTheHost) {
  EXPECT_THAT(FormatViewPlan({.container_text = "7 6 0:7 / / ro - overlay overlay ro\n",
                              .policy = {.host_paths = {{"/run"}, {"/scratch", true}},
                                         .has_same_operating_system = true}}),
              ElementsAre("/ served"));
}

TEST(ViewPlanTest, PrivateWritesCoverSharedMountsAndScratchSpace) {
  const std::string text = kMachineText + kHomeText + "5 1 0:5 / /ref ro - nfs4 server:/ref ro\n";
  EXPECT_THAT(FormatViewPlan({.parent_host_text = text,
                              .clone_host_text = text,
                              .is_same_machine = true,
                              .policy = {.host_paths = {{"/run"}, {"/scratch", true}},
                                         .has_private_writes = true}}),
              ElementsAre("/ shared+", "/dev host", "/dev/shm shared+", "/home served",
                          "/ref shared", "/run host", "/scratch host+"));
}

}  // namespace
}  // namespace flockfork
