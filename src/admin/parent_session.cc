#include "admin/parent_session.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/fd_wait.h"
#include "client/framing.h"
#include "images/parent_directory.h"
#include "images/parent_service.h"
#include "proto/admin.pb.h"

namespace flockfork {
namespace {

constexpr Duration kLeasePollInterval = 500ms;
constexpr Duration kRenewalInterval = ParentCatalog::kRecordTtl / 5;

absl::Status HoldName(const HostContext& context, int connection_fd, ParentConnection& parent) {
  const proto::ParentRecord record = parent.GetStatus().record();
  ParentDirectory directory(context);
  int64_t claim_lease_id = context.registry.GetLeaseId();
  FF_RETURN_IF_ERROR(directory.ClaimName(record));
  TimePoint claim_time = Clock::now();
  FF_RETURN_IF_ERROR(parent.ConfirmName());
  spdlog::info("resident parent {} of uid {} is registered", record.name(), record.owner_uid());
  while (true) {
    if (WaitForFdEvents(connection_fd, POLLIN, Clock::now() + kLeasePollInterval)) {
      proto::ParentStatus update;
      FF_RETURN_IF_ERROR(
          ReceiveFrame(connection_fd, update, kMaxAdminRequestBytes, kAdminRequestTimeout));
      parent.SetProcess(update.pid(), update.image_bytes());
    }
    // Another parent can have taken the name only while this host had no lease.
    const int64_t lease_id = context.registry.GetLeaseId();
    if (lease_id == claim_lease_id && Clock::now() < claim_time + kRenewalInterval) continue;
    absl::Status status = directory.ClaimName(record);
    if (absl::IsAlreadyExists(status)) return status;
    if (!status.ok()) continue;
    claim_lease_id = lease_id;
    claim_time = Clock::now();
  }
}

}  // namespace

absl::Status RunParentSession(const HostContext& context, int connection_fd,
                              const PeerIdentity& peer, proto::ParentStatus parent) {
  parent.mutable_record()->set_owner_uid(peer.uid);
  parent.mutable_record()->clear_image_id();
  *parent.mutable_record()->mutable_host() = context.registry.GetHost();
  UniqueFd socket(fcntl(connection_fd, F_DUPFD_CLOEXEC, 0));
  if (!socket.IsValid()) return MakeErrnoError("cannot duplicate descriptor %d", connection_fd);
  const auto connection = std::make_shared<ParentConnection>(std::move(socket), parent);

  // Before the record is written, so that no other host takes the parent for ended.
  context.parents.AddParent(connection);
  absl::Status status = HoldName(context, connection_fd, *connection);
  context.parents.RemoveParent(connection);
  // A record that stays is harmless, and expires.
  ParentCatalog(context.etcd).DeleteRecord(parent.record(), GetEtcdDeadline()).IgnoreError();
  return status;
}

}  // namespace flockfork
