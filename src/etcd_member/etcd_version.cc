#include "etcd_member/etcd_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "base/subprocess.h"

namespace flockfork {
namespace {

constexpr char kReleaseSeries[] = "3.4.";
constexpr int kMinPatchVersion = 23;

// The first line that the program prints ends with its version.
absl::Status CheckProgramVersion(const std::string& name, const std::string& argument) {
  FF_ASSIGN_OR_RETURN(const std::string path, FindProgram(name));
  FF_ASSIGN_OR_RETURN(const std::string output, RunProgram({path, argument}));
  const std::string first_line = output.substr(0, output.find('\n'));
  const std::string version = first_line.substr(first_line.rfind(' ') + 1);
  absl::string_view patch_text = version;
  if (int patch_version = 0; absl::ConsumePrefix(&patch_text, kReleaseSeries) &&
                             absl::SimpleAtoi(patch_text, &patch_version) &&
                             patch_version >= kMinPatchVersion) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("%1$s has version \"%2$s\", and a member needs %3$s%4$d or a later %3$sx; "
                      "install Debian 12's etcd-server and etcd-client",
                      path, version, kReleaseSeries, kMinPatchVersion));
}

}  // namespace

absl::Status CheckEtcdVersion() {
  FF_RETURN_IF_ERROR(CheckProgramVersion("etcd", "--version"));
  return CheckProgramVersion("etcdctl", "version");
}

}  // namespace flockfork
