#pragma once

#include <stop_token>

#include "base/peer_identity.h"
#include "maintenance/host_context.h"
#include "proto/admin.pb.h"
#include "store/fork_store.h"

namespace flockfork {

// Serves one connection to the admin socket.
class AdminSession {
 public:
  AdminSession(const HostContext& context, const AdminOptions& options, int connection_fd,
               const PeerIdentity& peer, std::stop_token stop_token)
      : context_(context),
        options_(options),
        connection_fd_(connection_fd),
        peer_(peer),
        stop_token_(std::move(stop_token)),
        store_(context.etcd) {}

  void ServeRequest();

 private:
  // Returns true to end the loop of FollowFork.
  using ForkVisitor = std::function<absl::StatusOr<bool>(const ForkState&)>;

  absl::Status HandleRequest();
  absl::Status RunOperation();

  // Every access to a fork goes through one of these three, which check the owner.
  absl::StatusOr<ForkState> ReadFork();
  absl::StatusOr<proto::MemberRecord> ReadClone();
  absl::Status CheckForkAccess();
  absl::Status CheckOwner(const proto::ForkRecord& record) const;
  // Reads the fork now, after each change and once per second, until `visit` ends the loop.
  absl::Status FollowFork(const ForkVisitor& visit);

  absl::Status SendHosts();
  absl::Status SendForks();
  absl::Status SendFork(const ForkState& state, const std::string& wait_reason = "") const;
  absl::Status SendData(std::span<const std::byte> bytes) const;
  absl::Status SendResult();
  absl::Status SendLog();
  absl::Status SendParents() const;
  absl::Status CallParent() const;
  absl::Status SendProgress();
  absl::Status SendTimelines();
  absl::StatusOr<ForkState> KillFork();
  absl::Status KillAndRemoveFork();
  absl::Status RemoveSegment() const;
  absl::Status ChangeHost();

  const HostContext& context_;
  const AdminOptions& options_;
  int connection_fd_;
  PeerIdentity peer_;
  std::string container_id_;  // Of the peer.
  std::stop_token stop_token_;
  ForkStore store_;
  proto::AdminRequest request_;
};

}  // namespace flockfork
