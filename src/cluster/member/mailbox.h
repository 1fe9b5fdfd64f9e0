// The received messages of one member attempt.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "cluster/member/message_queue.h"

namespace flockfork {

// Keeps each source's order, and drops duplicates and the messages of superseded attempts.
// Not thread-safe.
class Mailbox {
 public:
  // Beyond this total, only sources with less than kSourceAllowanceBytes queued are accepted. The
  // allowance lets every member send one message of the largest size before any is received.
  static constexpr size_t kSharedCapacityBytes = size_t{256} << 20;
  static constexpr size_t kSourceAllowanceBytes = size_t{1} << 20;

  Mailbox(Admission& admission, const DataDirectory& directory) : queue_(admission, directory) {}

  bool HasSpace(uint32_t source_id, uint64_t size_bytes);

  // Returns false if the message is new and there is no space for it. Sets header.size_bytes.
  [[nodiscard]] bool AddMessage(MessageHeader header, std::string_view data);

  // Drops the queued and future messages that attempts of `source_id` before `attempt` sent.
  void SupersedeAttempts(uint32_t source_id, uint32_t attempt);

  // Returns the oldest message's header, or null. Valid until the next change.
  const MessageHeader* PeekMessage() const { return queue_.PeekHeader(); }
  absl::StatusOr<Message> TakeMessage();
  // Undoes the last TakeMessage, unless the message has been superseded since.
  void ReturnMessage(Message message);

 private:
  struct Source {
    uint32_t attempt = 0;
    uint64_t last_sequence_number = 0;
    size_t queued_bytes = 0;
  };

  bool IsWithinCapacity(uint32_t source_id);
  void DropSupersededPrefix();

  // Superseded messages stay in it until they are the oldest, but count in no queued_bytes.
  MessageQueue queue_;
  std::map<uint32_t, Source> sources_;
  size_t queued_bytes_ = 0;
  absl::Status drop_status_;  // After an error, the oldest message is a superseded one.
};

}  // namespace flockfork
