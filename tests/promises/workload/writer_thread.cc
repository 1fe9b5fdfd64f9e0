#include "writer_thread.h"

#include <unistd.h>

#include "content.h"

namespace flockfork::promises {
namespace {

constexpr uint64_t kPageCount = 64;
constexpr uint64_t kWordsPerPage = kPageSize / sizeof(uint64_t);
constexpr useconds_t kWriteIntervalUs = 100;

uint64_t GetWordIndex(uint64_t write_number) { return write_number % kPageCount * kWordsPerPage; }

}  // namespace

WriterThread::WriterThread(const Recorder& recorder) : words_(kPageCount * kWordsPerPage) {
  for (uint64_t number = 0; number < kPageCount; ++number) words_[GetWordIndex(number)] = number;
  thread_ = std::thread(&WriterThread::WritePages, this, recorder, GetMachineId());
}

void WriterThread::StopInParent() {
  is_stopping_ = true;
  thread_.join();
}

void WriterThread::VerifyInClone(const Recorder& recorder) {
  thread_.join();
  bool is_consistent = true;
  for (uint64_t number = final_write_count_ - kPageCount; number < final_write_count_; ++number) {
    is_consistent &= words_[GetWordIndex(number)] == number;
  }
  recorder.RecordEvent("fork_instant",
                       {{"write_count", final_write_count_}, {"is_consistent", is_consistent}});
}

void WriterThread::WritePages(const Recorder& recorder, const std::string& parent_machine_id) {
  uint64_t write_count = kPageCount;
  for (; GetMachineId() == parent_machine_id; ++write_count) {
    if (is_stopping_) return;
    words_[GetWordIndex(write_count)] = write_count;
    usleep(kWriteIntervalUs);
  }
  final_write_count_ = write_count;
  recorder.RecordEvent("thread_resumed", {{"machine", GetMachineId()}, {"uid", geteuid()}});
}

}  // namespace flockfork::promises
