#include "process/platform.h"

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>

#include "base/status.h"

namespace flockfork {
namespace {

using testing::HasSubstr;

std::string GetIncompatibility(const proto::Platform& image, const proto::Platform& host) {
  return std::string(CheckPlatformCompatible(image, host).message());
}

// A host of an older generation than any that can run this test.
proto::Platform MakeOlderHost() {
  proto::Platform host = DetectPlatform();
  host.clear_cpu_features();
  host.add_cpu_features("pni");
  host.set_xsave_layout("0:0+512");
  return host;
}

TEST(PlatformTest, NamesWhatAHostLacks) {
  proto::Platform image = GetGuestPlatform(getpid()).value();
  EXPECT_EQ(GetIncompatibility(image, DetectPlatform()), "");
  EXPECT_THAT(GetIncompatibility(image, MakeOlderHost()), testing::ContainsRegex("lacks.*sse4_2"));

  proto::Platform host = DetectPlatform();
  host.set_xsave_layout("0:0+512 2:0+1");
  EXPECT_THAT(GetIncompatibility(image, host), HasSubstr("XSAVE layout"));
  host = DetectPlatform();
  host.set_vdso_digest("other");
  image.set_kernel_release("6.12.9+deb12-amd64");
  for (const char* release : {"6.12.1", "6.13-rc1", "7.0.0"}) {
    host.set_kernel_release(release);
    EXPECT_EQ(GetIncompatibility(image, host), "");
  }
  host.set_kernel_release("6.2.0");
  EXPECT_THAT(GetIncompatibility(image, host), HasSubstr("kernel 6.2.0 is older"));
}

TEST(PlatformTest, GuestWithCommonFeaturesFitsEveryHost) {
  const std::vector<proto::Platform> hosts = {DetectPlatform(), MakeOlderHost()};
  const auto variables = GetCommonFeatureEnvironment(hosts);
  EXPECT_THAT(variables.at("GLIBC_TUNABLES"), HasSubstr("-SSE4_2"));
  std::vector<std::string> assignments;
  for (const auto& [name, value] : variables) assignments.push_back(absl::StrCat(name, "=", value));
  std::vector<char*> environment;
  for (std::string& assignment : assignments) environment.push_back(assignment.data());
  environment.push_back(nullptr);

  const char* arguments[] = {"/bin/sh", "-c", "kill -STOP $$", nullptr};
  pid_t pid = 0;
  ASSERT_EQ(posix_spawn(&pid, arguments[0], nullptr, nullptr, const_cast<char**>(arguments),
                        environment.data()),
            0);
  ASSERT_EQ(waitpid(pid, nullptr, WUNTRACED), pid);
  const absl::StatusOr<proto::Platform> image = GetGuestPlatform(pid);
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  for (const proto::Platform& host : hosts) EXPECT_EQ(GetIncompatibility(image.value(), host), "");
}

}  // namespace
}  // namespace flockfork
