#include "local/network_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include <future>

namespace flockfork {

absl::StatusOr<NetworkNamespace> NetworkNamespace::Create() {
  const auto create_on_this_thread = []() -> absl::StatusOr<NetworkNamespace> {
    if (unshare(CLONE_NEWNET) != 0) {
      return MakeErrnoError("cannot create a network namespace (a local pool needs root)");
    }
    UniqueFd fd(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (!fd.IsValid()) return MakeErrnoError("cannot open /proc/thread-self/ns/net");
    return NetworkNamespace(std::move(fd));
  };
  return std::async(std::launch::async, create_on_this_thread).get();
}

absl::Status NetworkNamespace::Enter() const {
  if (setns(fd_.Get(), CLONE_NEWNET) != 0) return MakeErrnoError("setns(CLONE_NEWNET) failed");
  return absl::OkStatus();
}

absl::Status NetworkNamespace::RunInside(const std::function<absl::Status()>& function) const {
  const auto run_on_this_thread = [&] {
    FF_RETURN_IF_ERROR(Enter());
    return function();
  };
  return std::async(std::launch::async, run_on_this_thread).get();
}

ino_t NetworkNamespace::GetInode() const {
  struct stat attributes {};
  FF_CHECK(fstat(fd_.Get(), &attributes) == 0);
  return attributes.st_ino;
}

std::string NetworkNamespace::GetPath() const {
  return absl::StrCat("/proc/", getpid(), "/fd/", fd_.Get());
}

}  // namespace flockfork
