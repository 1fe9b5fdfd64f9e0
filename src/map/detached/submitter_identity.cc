#include "map/detached/submitter_identity.h"

#include <grp.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/text_file.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

absl::Status AssumeSubmitterIdentity(const std::string& serialized_credentials) {
  constexpr int kCapabilityCount = 64;
  proto::Credentials credentials;
  if (!credentials.ParseFromString(serialized_credentials) || credentials.user_ids().empty() ||
      credentials.group_ids().empty()) {
    return absl::InvalidArgumentError("the job's record has no credentials");
  }
  WriteTextFile("/proc/self/oom_score_adj", "0").IgnoreError();
  for (int capability = 0; capability < kCapabilityCount; ++capability) {
    if ((credentials.bounding_capabilities() >> capability & 1) == 0 &&
        prctl(PR_CAPBSET_READ, capability) == 1 && prctl(PR_CAPBSET_DROP, capability) != 0) {
      return MakeErrnoError("cannot drop capability %d", capability);
    }
  }
  const uid_t uid = credentials.user_ids(0);
  const gid_t gid = credentials.group_ids(0);
  const auto& groups = credentials.supplementary_groups();
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> words{};
  if (syscall(SYS_capget, &header, words.data()) != 0) return MakeErrnoError("capget failed");
  for (uint64_t mask = credentials.effective_capabilities();
       __user_cap_data_struct & word : words) {
    const auto kept_mask = static_cast<uint32_t>(word.permitted & mask);
    word = {kept_mask, kept_mask, 0};
    mask >>= 32;
  }
  if (prctl(PR_SET_KEEPCAPS, 1) != 0 || setgroups(groups.size(), groups.data()) != 0 ||
      setresgid(gid, gid, gid) != 0 || setresuid(uid, uid, uid) != 0 ||
      syscall(SYS_capset, &header, words.data()) != 0 || prctl(PR_SET_KEEPCAPS, 0) != 0 ||
      prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_DUMPABLE, 0) != 0) {
    return MakeErrnoError("cannot assume uid=%d", uid);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
