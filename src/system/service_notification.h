// The readiness message of sd_notify(3). systemd and `flockfork local` both wait for it.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <string_view>

#include "base/socket_io.h"

namespace flockfork {

inline constexpr char kNotifySocketVariable[] = "NOTIFY_SOCKET";
inline constexpr std::string_view kReadyNotification = "READY=1";

// Tells the service manager, if there is one, that this process is ready. Best effort: a manager
// that has stopped waiting is no reason to fail.
inline void NotifyServiceReady() {
  const char* path = std::getenv(kNotifySocketVariable);
  sockaddr_un address{};
  if (path == nullptr || MakeUnixAddress(path, address) != 0) return;
  if (path[0] == '@') address.sun_path[0] = '\0';  // An abstract address.
  const UniqueFd sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.Get(), kReadyNotification.data(), kReadyNotification.size(), MSG_NOSIGNAL,
         reinterpret_cast<sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + std::strlen(path));
}

}  // namespace flockfork
