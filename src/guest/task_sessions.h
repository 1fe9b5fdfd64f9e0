// The connections of base/task_protocol.h that a handle keeps between calls.
#pragma once

#include <pthread.h>

#include <array>

#include "guest/daemon_connection.h"
#include "protocol/task_protocol.h"

namespace flockfork::guest {

// A session whose calls depend on each other, so that threads use it in turn.
struct ConsumerSession {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;  // Guards the other members.
  int fd = -1;
  // A call has timed out before the daemon's reply, which the next call reads.
  bool is_reply_pending = false;

  bool is_waiting_for_credit = false;  // Accessed atomically, also without the mutex.
  task_protocol::Credit credit;
  Deadline credit_expiry;
  uint64_t unread_output_count = 0;
  bool has_output_header = false;  // Of the first unread output.
  task_protocol::OutputHeader output_header;
  // What a call that timed out had read of that header, or of the output in partial_output.
  size_t received_bytes = 0;
  void* partial_output = nullptr;
};

struct TaskSessions {
  struct IdleSession {
    int fd = -1;  // Accessed atomically.
  };

  uint64_t queue_id = 0;  // Not 0 in the handle of a standalone queue.
  bool is_task_child = false;
  ConsumerSession submission;
  ConsumerSession reception;
  std::array<IdleSession, 64> idle_clone_sessions;
};

// Makes `connection` a session, unless it is open. Returns 0 or a negative errno value.
int OpenTaskSession(const ff_cluster& cluster, DaemonConnection& connection, Deadline deadline);

// Also closes a standalone queue.
void CloseTaskSessions(ff_cluster& cluster);

}  // namespace flockfork::guest
