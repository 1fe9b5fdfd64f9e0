// The task calls of a parent, and of the owner of a standalone queue.
#include <sys/socket.h>

#include <atomic>
#include <cerrno>
#include <cinttypes>
#include <span>

#include "guest/cluster_handle.h"
#include "guest/last_error.h"

namespace flockfork::guest {
namespace {

using task_protocol::Call;
using task_protocol::Operation;

// Bounds how late a submitter learns that the disk is full.
constexpr int kCreditLifetimeMs = 10;
constexpr int kLockIntervalMs = 2;

// One call's exclusive use of a ConsumerSession. Methods return 0 or a negative errno value.
class SessionUse {
 public:
  SessionUse(const ff_cluster& cluster, ConsumerSession& session)
      : cluster_(cluster), session_(session) {}
  SessionUse(const SessionUse&) = delete;

  ~SessionUse() {
    if (is_locked_) {
      session_.fd = connection_.ReleaseIfIntact();
      if (session_.fd < 0) {
        session_.is_reply_pending = false;
        session_.credit = {};
      }
      pthread_mutex_unlock(&session_.mutex);
    }
  }

  // Waits `grace_ms` beyond `deadline` for another thread's call, unless that waits for credit.
  int Acquire(Deadline deadline, int grace_ms = 0) {
    timespec expiry = deadline.ToTimespec();
    while (pthread_mutex_clocklock(&session_.mutex, CLOCK_MONOTONIC, &expiry) != 0) {
      if (std::atomic_ref(session_.is_waiting_for_credit) ||
          deadline.Extend(grace_ms).HasExpired()) {
        return SetLastError(-ETIMEDOUT, "the timeout expired behind another thread's task call");
      }
      expiry = Deadline(kLockIntervalMs).ToTimespec();
    }
    is_locked_ = true;
    connection_.Adopt(session_.fd);
    if (session_.fd < 0 && session_.unread_output_count > 0) {
      return SetLastError(-ECONNRESET, "outputs were lost with the connection to flockforkd");
    }
    return OpenTaskSession(cluster_, connection_, deadline.Extend(kReplyGraceMs));
  }

  // Sends `call`, unless an earlier call's reply is pending, and reads one reply. With
  // `is_nonblocking`, the daemon answers at once.
  int Exchange(Call call, Deadline deadline, void* buffer = nullptr, size_t capacity = 0,
               bool is_nonblocking = false) {
    while (true) {
      const bool is_earlier_call = session_.is_reply_pending;
      call.timeout_ms = is_nonblocking ? 0 : deadline.GetRemainingMilliseconds();
      int error = is_earlier_call ? 0 : connection_.Send(&call, sizeof call, deadline);
      if (error != 0) return error;
      session_.is_reply_pending = !connection_.WaitUntilReadable(deadline.Extend(kReplyGraceMs));
      if (session_.is_reply_pending) return connection_.ReportTimeout();
      error = connection_.ReceiveReply(Deadline(), buffer, capacity);
      if (error == 0 || !is_earlier_call || connection_.IsBroken()) return error;
    }
  }

  // The first request does not block, so that other threads learn whether the queue is full.
  int RequestCredit(uint64_t size_bytes, Deadline deadline) {
    const Call call{.operation = Operation::kRequestCredit, .size_bytes = size_bytes};
    task_protocol::Credit& credit = session_.credit;
    int error = Exchange(call, deadline, &credit, sizeof credit, /*is_nonblocking=*/true);
    if (error != -ETIMEDOUT || deadline.HasExpired()) return error;
    const std::atomic_ref is_waiting(session_.is_waiting_for_credit);
    is_waiting = true;
    error = Exchange(call, deadline, &credit, sizeof credit);
    is_waiting = false;
    return error;
  }

  DaemonConnection& GetConnection() { return connection_; }

 private:
  const ff_cluster& cluster_;
  ConsumerSession& session_;
  DaemonConnection connection_{cluster_.grant.socket_path};
  bool is_locked_ = false;
};

int64_t SubmitTask(const char* function_name, ff_cluster* cluster, std::span<const iovec> parts,
                   int timeout_ms, uint16_t task_class = 0) {
  if (const int error = CheckHandle(function_name, cluster, Role::kConsumer); error != 0)
    return error;
  const uint64_t limit_bytes = cluster->tasks.queue_id != 0 ? task_protocol::kMaxPayloadBytes
                                                            : task_protocol::kMaxInputBytes;
  uint64_t size_bytes = 0;
  for (const iovec& part : parts) {
    if (part.iov_len > limit_bytes - size_bytes) {
      return SetLastError(-EMSGSIZE, "%s: size=%zu exceeds the limit of %" PRIu64 " bytes",
                          function_name, size_bytes + part.iov_len, limit_bytes);
    }
    if (part.iov_base == nullptr && part.iov_len > 0) {
      return SetLastError(-EINVAL, "%s: the input is NULL", function_name);
    }
    size_bytes += part.iov_len;
  }

  const Deadline deadline(timeout_ms);
  ConsumerSession& session = cluster->tasks.submission;
  SessionUse use(*cluster, session);
  int error = use.Acquire(deadline, kReplyGraceMs);
  if (error == 0 && session.credit_expiry.HasExpired()) session.credit = {};
  while (error == 0 && !session.credit.ChargeTask(size_bytes)) {
    session.credit = {};
    error = use.RequestCredit(size_bytes, deadline);
    session.credit_expiry = Deadline(kCreditLifetimeMs);
  }
  const Call call{
      .operation = Operation::kSubmitTask, .code = task_class, .size_bytes = size_bytes};
  if (error == 0) error = use.GetConnection().Send(&call, sizeof call, deadline);
  for (const iovec& part : parts) {
    if (error == 0) error = use.GetConnection().Send(part.iov_base, part.iov_len, deadline);
  }
  return error != 0 ? error : static_cast<int64_t>(session.credit.next_task_id - 1);
}

// Returns 1 once session.output_header describes the next output, or 0 if there is none.
int ReceiveOutputHeader(SessionUse& use, ConsumerSession& session, Deadline deadline) {
  if (session.has_output_header) return 1;
  if (session.unread_output_count == 0) {
    if (const int error = use.Exchange({Operation::kReceiveOutputs}, deadline); error != 0)
      return error;
    session.unread_output_count = use.GetConnection().GetReply().value;
    if (session.unread_output_count == 0) return 0;
  }
  const int error = use.GetConnection().ReceiveResumably(
      &session.output_header, sizeof session.output_header, session.received_bytes, deadline);
  session.has_output_header = error == 0;
  return error != 0 ? error : 1;
}

int ReceiveOutput(ff_cluster& cluster, ff_task& task, size_t& capacity, ff_task_run& run,
                  int timeout_ms) {
  const Deadline deadline(timeout_ms);
  ConsumerSession& session = cluster.tasks.reception;
  SessionUse use(cluster, session);
  if (const int error = use.Acquire(deadline); error != 0) return error;
  if (const int result = ReceiveOutputHeader(use, session, deadline); result != 1) return result;

  const task_protocol::OutputHeader& header = session.output_header;
  if (session.partial_output != nullptr) {
    std::free(std::exchange(task.data, std::exchange(session.partial_output, nullptr)));
    capacity = header.size_bytes;
  } else if (task.data == nullptr || capacity < header.size_bytes) {
    std::free(task.data);
    task.data = std::malloc(std::max(header.size_bytes, 1U));
    capacity = task.data != nullptr ? header.size_bytes : 0;
    if (task.data == nullptr) {
      return SetLastError(-ENOMEM, "no memory for an output of %u bytes; it stays queued",
                          header.size_bytes);
    }
  }
  const int error = use.GetConnection().ReceiveResumably(task.data, header.size_bytes,
                                                         session.received_bytes, deadline);
  if (error == -ETIMEDOUT) {
    session.partial_output = std::exchange(task.data, nullptr);
    capacity = 0;
  }
  if (error != 0) return error;
  session.has_output_header = false;
  --session.unread_output_count;
  task.id = header.task_id;
  task.size = header.is_cancelled != 0 ? 0 : header.size_bytes;
  run = header.run;
  if (header.is_cancelled == 0) return 1;
  return SetLastError(-ECANCELED, "%.*s", static_cast<int>(header.size_bytes),
                      static_cast<const char*>(task.data));
}

// Makes a call that has no argument, and ends the credit.
int CallAsSubmitter(const char* function_name, ff_cluster* cluster, Operation operation,
                    const Deadline& deadline = Deadline()) {
  if (const int error = CheckHandle(function_name, cluster, Role::kConsumer); error != 0)
    return error;
  ConsumerSession& session = cluster->tasks.submission;
  SessionUse use(*cluster, session);
  if (const int error = use.Acquire(deadline); error != 0) return error;
  session.credit = {};
  if (task_protocol::Credit unused_credit; std::exchange(session.is_reply_pending, false)) {
    use.GetConnection().ReceiveReply(deadline, &unused_credit, sizeof unused_credit);
  }
  return use.Exchange({operation}, deadline);
}

}  // namespace

extern "C" {

int64_t ff_submit_task(ff_cluster* cluster, const void* input, size_t size, int timeout_ms) {
  const iovec part{const_cast<void*>(input), size};
  return SubmitTask(__func__, cluster, {&part, 1}, timeout_ms);
}

int64_t ff_submit_task_parts(ff_cluster* cluster, const iovec* parts, size_t part_count,
                             int timeout_ms) {
  if (parts == nullptr && part_count > 0)
    return SetLastError(-EINVAL, "%s: parts is NULL", __func__);
  return SubmitTask(__func__, cluster, {parts, part_count}, timeout_ms);
}

int64_t ff_submit_task_of_class(ff_cluster* cluster, uint16_t task_class, const iovec* parts,
                                size_t part_count) {
  return SubmitTask(__func__, cluster, {parts, part_count}, /*timeout_ms=*/-1, task_class);
}

int ff_defer_task_outcome(ff_cluster* cluster) {
  return CallAsSubmitter(__func__, cluster, Operation::kDeferOutcome);
}

int ff_end_task_runs(ff_cluster* cluster) {
  constexpr int kTimeoutMs = 10000;  // For a stopped daemon, whose streams have timed out by then.
  return CallAsSubmitter(__func__, cluster, Operation::kEndRuns, Deadline(kTimeoutMs));
}

int ff_close_tasks(ff_cluster* cluster) {
  return CallAsSubmitter(__func__, cluster, Operation::kCloseTasks);
}

int ff_receive_task_output(ff_cluster* cluster, ff_task* task, int timeout_ms) {
  if (const int error = CheckHandle(__func__, cluster, Role::kConsumer); error != 0) return error;
  if (task == nullptr) return SetLastError(-EINVAL, "%s: task is NULL", __func__);
  *task = {};
  size_t capacity = 0;
  ff_task_run run;
  const int result = ReceiveOutput(*cluster, *task, capacity, run, timeout_ms);
  if (result != 1) std::free(std::exchange(task->data, nullptr));
  return result;
}

int ff_receive_task_run(ff_cluster* cluster, ff_task* task, size_t* capacity, ff_task_run* run,
                        int timeout_ms) {
  if (const int error = CheckHandle(__func__, cluster, Role::kConsumer); error != 0) return error;
  if (task == nullptr || capacity == nullptr || run == nullptr) {
    return SetLastError(-EINVAL, "%s: task, capacity and run must not be NULL", __func__);
  }
  return ReceiveOutput(*cluster, *task, *capacity, *run, timeout_ms);
}

}  // extern "C"

}  // namespace flockfork::guest
