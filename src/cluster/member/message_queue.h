// A FIFO queue of messages that overflows from memory into a file.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "base/time.h"
#include "cluster/member/buffer_account.h"
#include "results/data_directory.h"

namespace flockfork {

struct MessageHeader {
  uint32_t source_id = 0;
  uint32_t source_attempt = 0;
  uint64_t sequence_number = 0;
  uint64_t size_bytes = 0;
  TimePoint arrival_time = Clock::now();
};

struct Message : MessageHeader {
  BufferAccount::Charge charge;
  std::string data;
};

// The file keeps the queue's capacity independent of the memory that other forks use. Its messages
// must not outlive it. Not thread-safe.
class MessageQueue {
 public:
  MessageQueue(Admission& admission, const DataDirectory& directory)
      : account_(admission), directory_(directory) {}

  // Predicts the result of PushMessage.
  bool HasSpace(uint64_t size_bytes);
  // Returns false if neither memory nor the disk has space. An empty queue takes any message.
  [[nodiscard]] bool PushMessage(const MessageHeader& header, std::string_view data);

  // Returns the oldest message's header, or null. Valid until the next change.
  const MessageHeader* PeekHeader() const;
  // Removes the oldest message, which must exist. If the file cannot be read, returns DataLoss
  // and leaves the message queued.
  absl::StatusOr<Message> PopMessage();
  // Undoes the last PopMessage.
  void RestoreMessage(Message message) { messages_.push_front(std::move(message)); }

 private:
  // Each record is a MessageHeader and the data. All are newer than messages_.
  struct SpillFile {
    TemporaryFile file;
    MessageHeader first_header;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  absl::Status CheckSpillSpace(uint64_t size_bytes) const;
  absl::Status SpillMessage(const MessageHeader& header, std::string_view data);

  BufferAccount account_;
  const DataDirectory& directory_;
  std::deque<Message> messages_;
  std::unique_ptr<SpillFile> spill_file_;  // Null unless it has a record.
};

}  // namespace flockfork
