#pragma once

#include <atomic>

#include "base/step_thread.h"
#include "files/file_client.h"

namespace flockfork {

// Gives a standby every answer and block that a clone has got, and the rest of each small file. It
// follows the log of the parent's host, or of an earlier standby. Thread-safe.
class StandbyCopy {
 public:
  // `client` must outlive this object.
  explicit StandbyCopy(FileClient& client) : client_(client) {}

  // Starts the copy. Returns whether it has the start of the log.
  bool ContinueCopy() {
    thread_.RequestStep();
    return has_caught_up_;
  }

 private:
  TimePoint CopyNewAnswers();

  FileClient& client_;
  std::atomic<bool> has_caught_up_ = false;
  // These two are used only by thread_.
  uint64_t copied_answer_count_ = 0;
  absl::flat_hash_set<std::string> completed_paths_;
  StepThread thread_{"ff-file-standby", [this] { return CopyNewAnswers(); }};
};

}  // namespace flockfork
