#pragma once

#define FUSE_USE_VERSION 35
#include <absl/synchronization/mutex.h>
#include <fuse_lowlevel.h>

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "files/view/fuse_references.h"

namespace flockfork {

// One FUSE connection, mounted nowhere, and the thread that runs its operations. Thread-safe.
//
// That thread has private descriptors (system/private_descriptors.h), so an operation can use none
// of the daemon's.
class FuseServer {
 public:
  static absl::StatusOr<std::unique_ptr<FuseServer>> Start(const fuse_lowlevel_ops& operations,
                                                           void* user_data);
  ~FuseServer();

  // Returns a detached, read-only mount. All mounts share the kernel's caches.
  absl::StatusOr<UniqueFd> CreateMount() const;
  absl::StatusOr<FuseReferences> CreateReferences();

  // Only for the server's thread.
  fuse_session* GetSession() const { return session_; }
  // Runs `send_reply` on the server's thread.
  void PostReply(std::function<void()> send_reply);

 private:
  FuseServer() = default;

  void ServeRequests(fuse_session* session);
  // Returns false once the destructor has been called.
  bool SendPostedReplies();

  UniqueFd connection_;
  UniqueFd mount_;  // Keeps the caches between the other mounts.
  UniqueFd wake_event_;
  int device_fd_ = -1;  // In the thread's table, like the remote end of device_socket_.
  int remote_socket_fd_ = -1;
  UniqueFd device_socket_;
  fuse_session* session_ = nullptr;
  absl::Mutex mutex_;
  std::vector<std::function<void()>> replies_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

}  // namespace flockfork
