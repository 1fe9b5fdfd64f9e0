#include "system/service_notification.h"

#include <fcntl.h>

#include <cstddef>
#include <cstdlib>
#include <string>

#include "base/socket_io.h"

namespace flockfork {
namespace {

constexpr int kFirstPassedFd = 3;
constexpr char kPidVariable[] = "LISTEN_PID";
constexpr char kCountVariable[] = "LISTEN_FDS";

void SendNotification(std::string_view message, int attached_fd) {
  const char* path = std::getenv(kNotifySocketVariable);
  sockaddr_un address{};
  if (path == nullptr || MakeUnixAddress(path, address) != 0) return;
  if (path[0] == '@') address.sun_path[0] = '\0';  // An abstract address.
  const UniqueFd sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(sender.Get(), reinterpret_cast<sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + std::strlen(path)) == 0) {
    SendAll(sender.Get(), message.data(), message.size(), attached_fd);
  }
}

}  // namespace

void NotifyServiceReady() { SendNotification(kReadyNotification, /*attached_fd=*/-1); }

void StoreDescriptor(int fd) { SendNotification("FDSTORE=1\nFDPOLL=0", fd); }

UniqueFd TakeStoredDescriptor() {
  const char* pid = std::getenv(kPidVariable);
  const bool is_passed = pid != nullptr && pid == std::to_string(getpid()) &&
                         fcntl(kFirstPassedFd, F_SETFD, FD_CLOEXEC) == 0;
  return UniqueFd(is_passed ? kFirstPassedFd : -1);
}

void PassStoredDescriptor(int fd) {
  if (dup2(fd, kFirstPassedFd) < 0 || fcntl(kFirstPassedFd, F_SETFD, 0) != 0) return;
  setenv(kPidVariable, std::to_string(getpid()).c_str(), /*overwrite=*/1);
  setenv(kCountVariable, "1", /*overwrite=*/1);
}

}  // namespace flockfork
