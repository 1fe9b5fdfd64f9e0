#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// A reference to a network namespace. The kernel destroys the namespace, with its interfaces, once
// no descriptor or process refers to it, so there is no name or mount to clean up.
class NetworkNamespace {
 public:
  static absl::StatusOr<NetworkNamespace> Create();
  explicit NetworkNamespace(UniqueFd fd) : fd_(std::move(fd)) {}

  // Moves the calling thread into the namespace.
  absl::Status Enter() const;
  // Runs `function`, and the programs that it starts, inside the namespace. It runs on a new
  // thread, so the caller never counts as a process of the namespace.
  absl::Status RunInside(const std::function<absl::Status()>& function) const;

  int GetFd() const { return fd_.Get(); }
  // Identifies the namespace for as long as this object exists.
  ino_t GetInode() const;
  // Returns a path at which other processes can open the namespace while this object exists.
  std::string GetPath() const;

 private:
  UniqueFd fd_;
};

}  // namespace flockfork
