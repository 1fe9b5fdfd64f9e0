#include "base/session_priority.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "base/file_io.h"

namespace flockfork {
namespace {

struct Boosts {
  std::mutex mutex;
  std::multiset<int> nice_values = {0};
};

Boosts& GetBoosts() {
  static auto* const boosts = new Boosts;
  return *boosts;
}

}  // namespace

SessionPriority::SessionPriority(pid_t pid)
    : autogroup_file_(
          open(absl::StrCat("/proc/", pid, "/autogroup").c_str(), O_WRONLY | O_CLOEXEC)) {}

void SessionPriority::SetNiceValue(int nice_value) const {
  const std::string text = absl::StrCat(nice_value);
  WriteFully(autogroup_file_.Get(), std::as_bytes(std::span(text))).IgnoreError();
}

void SetOwnSessionNiceValue(int nice_value) {
  if (getsid(0) == getpid()) SessionPriority(getpid()).SetNiceValue(nice_value);
}

SessionPriorityBoost::SessionPriorityBoost(int nice_value) : nice_value_(nice_value) {
  Boosts& boosts = GetBoosts();
  const std::lock_guard lock(boosts.mutex);
  if (nice_value_ < *boosts.nice_values.begin()) SetOwnSessionNiceValue(nice_value_);
  boosts.nice_values.insert(nice_value_);
}

SessionPriorityBoost::~SessionPriorityBoost() {
  Boosts& boosts = GetBoosts();
  const std::lock_guard lock(boosts.mutex);
  boosts.nice_values.erase(boosts.nice_values.find(nice_value_));
  if (nice_value_ < *boosts.nice_values.begin())
    SetOwnSessionNiceValue(*boosts.nice_values.begin());
}

}  // namespace flockfork
