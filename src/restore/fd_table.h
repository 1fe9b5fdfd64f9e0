#pragma once

#include <set>

#include "base/unique_fd.h"
#include "restore/restorer.h"

namespace flockfork {

// Moves files between the daemon and a clone under restore. The kernel always assigns the lowest
// free descriptor, so the daemon can predict the numbers and batch the clone's system calls.
class FdTable {
 public:
  // The clone has the two descriptors of init_protocol.h. The first is the other end of
  // `socket_fd`.
  static absl::StatusOr<FdTable> Create(Restorer& restorer, int socket_fd, int pidfd,
                                        const proto::Descriptor& descriptor);

  // Returns the number that the clone's next new descriptor gets, and counts that as used.
  int AllocateNumber();
  void CloseNumber(int number);

  // Moves the clone's descriptor `number` to the daemon. The call that creates it must have run.
  absl::StatusOr<UniqueFd> TakeFile(int number);
  // Opens `path` in the clone, with the credentials that it has then. NotFound if that fails.
  absl::StatusOr<UniqueFd> OpenFile(const std::string& path, int flags);

  // Gives the clone a descriptor for `fd` when the restorer next runs, and returns its number.
  absl::StatusOr<int> SendFile(int fd);
  // The same, with the numbers of `description`.
  absl::Status InstallFile(int fd, const proto::OpenFile& description);
  // Adds a system call whose only argument is a temporary descriptor for `fd`.
  absl::Status AddCallOnFile(const char* name, int64_t syscall_number, int fd);

  void CloseSocket() { CloseNumber(remote_socket_fd_); }

 private:
  FdTable(Restorer& restorer, int socket_fd, int pidfd)
      : restorer_(restorer), socket_fd_(socket_fd), pidfd_(pidfd) {}

  Restorer& restorer_;
  int socket_fd_;
  int pidfd_;
  int remote_socket_fd_ = 0;
  std::set<int> used_numbers_;
  int lowest_candidate_ = 0;
  int sent_count_ = 0;
};

}  // namespace flockfork
