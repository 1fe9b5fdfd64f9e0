// The API calls that take a handle.
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <optional>

#include "base/socket_io.h"
#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "guest/exit_report.h"
#include "guest/last_error.h"
#include "guest/malloc_ptr.h"

namespace flockfork::guest {
namespace {

using guest_protocol::Operation;

// A parent outlives its daemon, so its calls wait this long for the daemon to restart.
constexpr int kReconnectTimeoutMs = 30'000;
// Failed attempts that end within this time of each other belong to one outage.
constexpr int kMaxOutageGapMs = 1000;
constexpr size_t kResultChunkBytes = size_t{256} << 10;

// One API call that is a single request and reply.
struct Call {
  const char* function_name = nullptr;
  Operation operation{};
  Role role = Role::kAny;
  // Whether the request may be sent again if the daemon died before it replied.
  bool is_idempotent = false;
  // Whether the call takes effect only with the acknowledgement of its reply.
  bool is_acknowledged = false;
  uint32_t member_id = 0;
  int timeout_ms = -1;
  uint64_t offset = 0;
  const void* payload = nullptr;
  size_t payload_bytes = 0;
  void* buffer = nullptr;
  size_t capacity = 0;
  bool* may_have_arrived = nullptr;  // Of the handle, in a barrier call.
};

struct CallResult {
  int error = 0;
  guest_protocol::Reply reply;
  bool can_retry = false;
};

// Only the daemon knows the members of an elastic fork.
bool MayBeMember(const ff_cluster& cluster, uint32_t member_id) {
  return member_id <= cluster.grant.clone_count || cluster.grant.is_elastic != 0;
}

int CheckCall(const ff_cluster* cluster, const Call& call) {
  if (const int error = CheckHandle(call.function_name, cluster, call.role); error != 0) {
    return error;
  }
  if (!MayBeMember(*cluster, call.member_id)) {
    return SetLastError(-EINVAL, "%s: ID %u is not a member; the IDs are 0 to %u",
                        call.function_name, call.member_id, cluster->grant.clone_count);
  }
  if ((call.payload == nullptr && call.payload_bytes > 0) ||
      (call.buffer == nullptr && call.capacity > 0)) {
    return SetLastError(-EINVAL, "%s: a required pointer is NULL", call.function_name);
  }
  return 0;
}

// Only waits for other members, which have no effect until they return.
bool IsCancellationPoint(const Call& call) {
  return call.is_acknowledged || call.operation == Operation::kJoinClones;
}

int WaitForReply(DaemonConnection& connection, const Call& call, Deadline deadline) {
  if (IsCancellationPoint(call)) {
    const auto close_connection = [](void* context) {
      static_cast<DaemonConnection*>(context)->Close();
    };
    const auto withdraw_arrival = [](void* context) {
      static_cast<DaemonConnection*>(context)->CloseAfterReply();
    };
    const bool may_have_arrived =
        call.may_have_arrived != nullptr && std::atomic_ref(*call.may_have_arrived);
    connection.WaitCancellably(deadline, may_have_arrived ? +withdraw_arrival : +close_connection,
                               &connection);
  }
  return connection.ReceiveReply(deadline, call.buffer, call.capacity);
}

int WaitForBarrierReply(DaemonConnection& connection, const Call& call, Deadline deadline) {
  const std::atomic_ref may_have_arrived(*call.may_have_arrived);
  const bool is_poll = (call.offset & guest_protocol::kIsPoll) != 0;
  // Only the daemon can withdraw an arrival.
  const Deadline arrival_deadline = is_poll ? deadline : Deadline();
  if (call.timeout_ms < 0) may_have_arrived = true;
  const bool has_agreed = (call.offset & guest_protocol::kMayHaveArrived) != 0;
  int error = WaitForReply(connection, call, has_agreed ? arrival_deadline : deadline);
  if (error == 0 && connection.GetReply().value == guest_protocol::kArrivalProposal) {
    if (connection.HasTimedOut()) return connection.ReportTimeout();
    may_have_arrived = true;
    SendAll(connection.GetFd(), "", 1);
    error = WaitForReply(connection, call, arrival_deadline);
  }
  if (error == 0 || error == -EHOSTDOWN || (error == -ETIMEDOUT && !is_poll))
    may_have_arrived = false;
  return error;
}

CallResult AttemptCall(const ff_cluster& cluster, const Call& call, Deadline deadline) {
  guest_protocol::Request request = MakeRequest(cluster.grant, call.operation);
  request.member_id = call.member_id;
  request.timeout_ms = deadline.GetRemainingMilliseconds();
  request.offset = call.offset;
  request.capacity = call.capacity;
  request.payload_bytes = call.payload_bytes;

  DaemonConnection connection(cluster.grant.socket_path);
  int error = connection.Open(request);
  if (error == 0) error = connection.Send(call.payload, call.payload_bytes);
  const bool was_delivered = error == 0;
  const Deadline reply_deadline = deadline.Extend(kReplyGraceMs);
  const auto wait_for_reply = call.may_have_arrived != nullptr ? WaitForBarrierReply : WaitForReply;
  if (error == 0) error = wait_for_reply(connection, call, reply_deadline);
  // A daemon that has died since cannot repeat the reply.
  if (error == 0 && call.is_acknowledged) SendAll(connection.GetFd(), "", 1);
  return {error, connection.GetReply(),
          (connection.IsBroken() && (!was_delivered || call.is_idempotent)) ||
              (error != 0 && connection.GetReply().value == guest_protocol::kMayRetry)};
}

// Call it after each attempt that found no daemon. An outage can span many calls with short
// timeouts, and one call can span several outages.
bool HasOutageExpired() {
  thread_local Deadline gap_deadline;
  thread_local Deadline outage_deadline;
  thread_local bool is_in_outage = false;
  if (!is_in_outage || gap_deadline.HasExpired()) outage_deadline = Deadline(kReconnectTimeoutMs);
  gap_deadline = Deadline(kMaxOutageGapMs);
  is_in_outage = !outage_deadline.HasExpired();
  return !is_in_outage;
}

CallResult ExecuteCall(const ff_cluster* cluster, const Call& call) {
  if (const int error = CheckCall(cluster, call); error != 0) return {error};
  std::optional<CancellationGuard> cancellation_guard;
  if (!IsCancellationPoint(call)) cancellation_guard.emplace();
  const Deadline deadline(call.timeout_ms);
  CallResult result = AttemptCall(*cluster, call, deadline);
  while (result.can_retry && !HasOutageExpired()) {
    if (deadline.HasExpired()) {
      // A timeout would say that the arrival is withdrawn. The error text names the daemon.
      const bool is_withdrawal =
          call.may_have_arrived != nullptr && call.offset == guest_protocol::kMayHaveArrived;
      return {is_withdrawal ? -ECONNRESET : -ETIMEDOUT};
    }
    poll(nullptr, 0, kReconnectIntervalMs);
    // The connection also breaks in the clones of a fork that another thread made meanwhile.
    if (const int error = CheckCall(cluster, call); error != 0) return {error};
    result = AttemptCall(*cluster, call, deadline);
  }
  return result;
}

// read(2) that waits for data also if `fd` is non-blocking. Returns a size or a negative errno.
ssize_t ReadChunk(int fd, void* buffer, size_t capacity) {
  while (true) {
    const ssize_t size = read(fd, buffer, capacity);
    if (size >= 0) return size;
    if (errno != EINTR && errno != EAGAIN) {
      return SetLastError(-errno, "ff_commit_result_file: cannot read fd=%d: %s", fd,
                          DescribeError(-errno));
    }
    pollfd poll_entry{.fd = fd, .events = POLLIN};
    poll(&poll_entry, 1, /*timeout=*/-1);
  }
}

ssize_t ReceiveMessage(ff_cluster* cluster, const char* function_name, Operation operation,
                       uint32_t* source_id, void* buffer, size_t capacity, int timeout_ms,
                       uint64_t flags = 0) {
  const Call call{.function_name = function_name,
                  .operation = operation,
                  .is_acknowledged = true,
                  .timeout_ms = timeout_ms,
                  .offset = flags,
                  .buffer = buffer,
                  .capacity = capacity};
  const CallResult result = ExecuteCall(cluster, call);
  if (result.error != 0) return result.error;
  if (source_id != nullptr) *source_id = static_cast<uint32_t>(result.reply.value);
  return result.reply.payload_bytes;
}

int WaitBarrier(ff_cluster* cluster, const char* function_name, int timeout_ms, uint64_t flags) {
  if (const int error = CheckHandle(function_name, cluster); error != 0) return error;
  if (std::atomic_ref(cluster->may_have_arrived)) flags |= guest_protocol::kMayHaveArrived;
  const Call call{.function_name = function_name,
                  .operation = Operation::kWaitBarrier,
                  .is_acknowledged = true,
                  .timeout_ms = timeout_ms,
                  .offset = flags,
                  .may_have_arrived = &cluster->may_have_arrived};
  return ExecuteCall(cluster, call).error;
}

}  // namespace

extern "C" {

const char* ff_get_fork_id(const ff_cluster* cluster) {
  return cluster != nullptr ? cluster->grant.fork_id : "";
}

int ff_get_member_id(const ff_cluster* cluster) {
  const int error = CheckHandle(__func__, cluster);
  return error != 0 ? error : static_cast<int>(cluster->grant.member_id);
}

int ff_get_attempt(const ff_cluster* cluster) {
  const int error = CheckHandle(__func__, cluster);
  return error != 0 ? error : std::max(1, static_cast<int>(cluster->grant.attempt));
}

int ff_get_clone_ids(const ff_cluster* cluster, uint32_t* clone_ids, size_t capacity) {
  const Call call{.function_name = __func__, .buffer = clone_ids, .capacity = capacity};
  if (const int error = CheckCall(cluster, call); error != 0) return error;
  uint32_t clone_count = cluster->grant.clone_count;
  if (cluster->grant.is_elastic != 0) {
    const CallResult result = ExecuteCall(
        cluster,
        {.function_name = __func__, .operation = Operation::kGetCloneCount, .is_idempotent = true});
    if (result.error != 0) return result.error;
    clone_count = result.reply.value;
  }
  for (uint32_t index = 0; index < clone_count && index < capacity; ++index) {
    clone_ids[index] = index + 1;
  }
  return static_cast<int>(clone_count);
}

int ff_get_member(const ff_cluster* cluster, uint32_t member_id, ff_member* member) {
  const Call call{.function_name = __func__,
                  .operation = Operation::kGetMember,
                  .is_idempotent = true,
                  .member_id = member_id,
                  .buffer = member,
                  .capacity = sizeof *member};
  return ExecuteCall(cluster, call).error;
}

ssize_t ff_get_wait_reason(const ff_cluster* cluster, char* buffer, size_t capacity) {
  const CallResult result = ExecuteCall(cluster, {.function_name = __func__,
                                                  .operation = Operation::kGetWaitReason,
                                                  .role = Role::kParent,
                                                  .buffer = buffer,
                                                  .capacity = capacity});
  return result.error != 0 ? result.error : static_cast<ssize_t>(result.reply.payload_bytes);
}

ssize_t ff_find_private_file(const ff_cluster* cluster, char* buffer, size_t capacity) {
  const CallResult result = ExecuteCall(cluster, {.function_name = __func__,
                                                  .operation = Operation::kFindPrivateFile,
                                                  .role = Role::kClone,
                                                  .buffer = buffer,
                                                  .capacity = capacity});
  return result.error != 0 ? result.error : static_cast<ssize_t>(result.reply.payload_bytes);
}

int ff_join_clones(ff_cluster* cluster, int timeout_ms) {
  const Call call{.function_name = __func__,
                  .operation = Operation::kJoinClones,
                  .role = Role::kParent,
                  .is_idempotent = true,
                  .timeout_ms = timeout_ms};
  const CallResult result = ExecuteCall(cluster, call);
  return result.error != 0 ? result.error : static_cast<int>(result.reply.value);
}

int ff_kill_clones(ff_cluster* cluster) {
  const Call call{.function_name = __func__,
                  .operation = Operation::kKillClones,
                  .role = Role::kParent,
                  .is_idempotent = true};
  return ExecuteCall(cluster, call).error;
}

int ff_send_message(ff_cluster* cluster, uint32_t destination_id, const void* data, size_t size) {
  if (size > guest_protocol::kMaxMessageBytes) {
    return SetLastError(-EMSGSIZE, "%s: size=%zu exceeds the limit of %zu bytes", __func__, size,
                        guest_protocol::kMaxMessageBytes);
  }
  const Call call{.function_name = __func__,
                  .operation = Operation::kSendMessage,
                  .member_id = destination_id,
                  .payload = data,
                  .payload_bytes = size};
  return ExecuteCall(cluster, call).error;
}

ssize_t ff_receive_message(ff_cluster* cluster, uint32_t* source_id, void* buffer, size_t capacity,
                           int timeout_ms) {
  return ReceiveMessage(cluster, __func__, Operation::kReceiveMessage, source_id, buffer, capacity,
                        timeout_ms);
}

ssize_t ff_poll_message(ff_cluster* cluster, uint32_t* source_id, void* buffer, size_t capacity,
                        int timeout_ms) {
  return ReceiveMessage(cluster, __func__, Operation::kReceiveMessage, source_id, buffer, capacity,
                        timeout_ms, guest_protocol::kIsPoll);
}

ssize_t ff_receive_unfenced_message(ff_cluster* cluster, uint32_t* source_id, void* buffer,
                                    size_t capacity, int timeout_ms) {
  return ReceiveMessage(cluster, __func__, Operation::kReceiveUnfencedMessage, source_id, buffer,
                        capacity, timeout_ms);
}

int64_t ff_get_min_free_disk_bytes(const ff_cluster* cluster) {
  const bool is_queue = cluster != nullptr && cluster->tasks.queue_id != 0;
  const CallResult result = ExecuteCall(cluster, {.function_name = __func__,
                                                  .operation = Operation::kGetMinFreeDiskBytes,
                                                  .role = is_queue ? Role::kConsumer : Role::kAny,
                                                  .is_idempotent = true});
  return result.error != 0 ? result.error : result.reply.value;
}

int ff_wait_barrier(ff_cluster* cluster, int timeout_ms) {
  return WaitBarrier(cluster, __func__, timeout_ms, /*flags=*/0);
}

int ff_poll_barrier(ff_cluster* cluster, int timeout_ms) {
  return WaitBarrier(cluster, __func__, timeout_ms, guest_protocol::kIsPoll);
}

int ff_commit_result(ff_cluster* cluster, const void* data, size_t size) {
  const Call call{.function_name = __func__,
                  .operation = Operation::kCommitResult,
                  .role = Role::kClone,
                  .payload = data,
                  .payload_bytes = size};
  return ExecuteCall(cluster, call).error;
}

int ff_commit_result_file(ff_cluster* cluster, int fd) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  constexpr size_t kAlignment = 4096;  // Of the bytes, for a descriptor with O_DIRECT.
  struct Chunk {
    std::byte padding[kAlignment - sizeof(uint64_t)];
    uint64_t size_bytes;
    std::byte bytes[kResultChunkBytes];
  };
  const MallocPtr<Chunk> chunk(static_cast<Chunk*>(std::aligned_alloc(kAlignment, sizeof(Chunk))));
  if (!chunk) return SetLastError(-ENOMEM, "%s: no memory for a buffer", __func__);

  guest_protocol::Request request = MakeRequest(cluster->grant, Operation::kCommitResult);
  request.payload_bytes = guest_protocol::kChunkedPayload;
  DaemonConnection connection(cluster->grant.socket_path);
  // Read first: if `fd` is closed, the connection could be assigned its number.
  ssize_t size = ReadChunk(fd, chunk->bytes, sizeof chunk->bytes);
  int error = size < 0 ? static_cast<int>(size) : connection.Open(request);
  while (error == 0) {
    chunk->size_bytes = size;
    error = connection.Send(&chunk->size_bytes, sizeof chunk->size_bytes + size);
    if (error != 0) break;
    if (size == 0) return connection.ReceiveReply(Deadline());
    size = ReadChunk(fd, chunk->bytes, sizeof chunk->bytes);
    if (size < 0) error = static_cast<int>(size);
  }
  return error;
}

ssize_t ff_read_result(ff_cluster* cluster, uint32_t clone_id, uint64_t offset, void* buffer,
                       size_t capacity) {
  if (const int error = CheckHandle(__func__, cluster, Role::kAny); error != 0) return error;
  if (clone_id == 0 || !MayBeMember(*cluster, clone_id)) {
    return SetLastError(-ENOENT, "%s: clone_id=%u is outside the range 1 to %u", __func__, clone_id,
                        cluster->grant.clone_count);
  }
  size_t total_bytes = 0;
  while (true) {
    const Call call{.function_name = __func__,
                    .operation = Operation::kReadResult,
                    .is_idempotent = true,
                    .member_id = clone_id,
                    .offset = offset + total_bytes,
                    .buffer = static_cast<std::byte*>(buffer) + total_bytes,
                    .capacity = std::min(capacity - total_bytes, guest_protocol::kMaxMessageBytes)};
    const CallResult result = ExecuteCall(cluster, call);
    if (result.error != 0) return result.error;
    total_bytes += result.reply.payload_bytes;
    if (total_bytes == capacity || result.reply.payload_bytes < call.capacity) {
      return static_cast<ssize_t>(total_bytes);
    }
  }
}

void ff_close_cluster(ff_cluster* cluster) {
  const MallocPtr<ff_cluster> handle(cluster);
  if (!handle || !IsOwnedByThisProcess(*handle)) return;
  CloseTaskSessions(*handle);
  if (handle->grant.member_id == 0 && handle->tasks.queue_id == 0) {
    // Best effort: the daemon also ends the membership when the parent exits.
    const CallResult result =
        AttemptCall(*handle, {.operation = Operation::kCloseCluster}, Deadline(kReplyGraceMs));
    RecordParentHandleClosed(handle->grant.fork_id, result.error == 0);
  }
}

}  // extern "C"

}  // namespace flockfork::guest
