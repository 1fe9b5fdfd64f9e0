// The parts of sd_notify(3) and sd_listen_fds(3) that systemd and `flockfork local` both implement.
// Messages are best effort: a manager that has stopped waiting is no reason to fail.
#pragma once

#include <string_view>

#include "base/unique_fd.h"

namespace flockfork {

inline constexpr char kNotifySocketVariable[] = "NOTIFY_SOCKET";
inline constexpr std::string_view kReadyNotification = "READY=1";

// Tells the service manager, if there is one, that this process is ready.
void NotifyServiceReady();

// Asks the service manager to keep `fd` for the next run of the service. It ignores a duplicate.
void StoreDescriptor(int fd);
// Returns the descriptor that the manager has kept, if any. Call it only once.
UniqueFd TakeStoredDescriptor();
// The manager's side, in the child that then executes the service. Replaces descriptor 3.
void PassStoredDescriptor(int fd);

}  // namespace flockfork
