// A second thread that writes to memory throughout ff_fork. It shows that the fork instant is one
// instant for all pages, registers and clones, and it reveals a clone that runs without being
// listed, because the thread records an event as soon as it finds itself on another host.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <thread>
#include <vector>

#include "recorder.h"

namespace flockfork::promises {

class WriterThread {
 public:
  explicit WriterThread(const Recorder& recorder);

  void StopInParent();

  // Waits for the thread, and records whether the pages match the count in its registers.
  void VerifyInClone(const Recorder& recorder);

 private:
  void WritePages(const Recorder& recorder, const std::string& parent_machine_id);

  std::vector<uint64_t> words_;  // Write number n stores n in page n modulo the page count.
  uint64_t final_write_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace flockfork::promises
