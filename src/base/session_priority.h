// The CPU priority of a session against other sessions. With the kernel's automatic grouping, the
// nice value of a thread counts only within its session. Everything here is best effort.
#pragma once

#include <sys/types.h>

#include "base/unique_fd.h"

namespace flockfork {

class SessionPriority {
 public:
  // Refers to the session of process `pid`.
  explicit SessionPriority(pid_t pid);

  void SetNiceValue(int nice_value) const;

 private:
  UniqueFd autogroup_file_;
};

// Does nothing unless this process leads its session, as a service does.
void SetOwnSessionNiceValue(int nice_value);

// Holds the nice value of SetOwnSessionNiceValue at or below `nice_value`, and at 0 once no
// instance exists. Instances may exist on any thread.
class SessionPriorityBoost {
 public:
  explicit SessionPriorityBoost(int nice_value);
  SessionPriorityBoost(const SessionPriorityBoost&) = delete;
  SessionPriorityBoost& operator=(const SessionPriorityBoost&) = delete;
  ~SessionPriorityBoost();

 private:
  const int nice_value_;
};

}  // namespace flockfork
