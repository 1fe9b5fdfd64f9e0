// The received messages of one member attempt.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace flockfork {

struct Message {
  uint32_t source_id = 0;
  uint32_t source_attempt = 0;
  uint64_t sequence_number = 0;
  std::string data;
  TimePoint arrival_time = Clock::now();
};

// Keeps each source's order, and drops duplicates and the messages of superseded attempts.
// Not thread-safe.
class Mailbox {
 public:
  // Beyond this total, only sources with less than kSourceAllowanceBytes queued are accepted. The
  // allowance lets every member send one message of the largest size before any is received.
  static constexpr size_t kSharedCapacityBytes = size_t{256} << 20;
  static constexpr size_t kSourceAllowanceBytes = size_t{1} << 20;

  bool HasSpace(uint32_t source_id) const;

  // Returns false if the message is new and there is no space for it.
  [[nodiscard]] bool AddMessage(Message message);

  // Drops the queued and future messages that attempts of `source_id` before `attempt` sent.
  void SupersedeAttempts(uint32_t source_id, uint32_t attempt);

  // Returns the oldest message, or null. Valid until the next change.
  const Message* PeekMessage() const { return messages_.empty() ? nullptr : &messages_.front(); }
  Message TakeMessage();
  // Undoes the last TakeMessage, unless the message has been superseded since.
  void ReturnMessage(Message message);

 private:
  struct Source {
    uint32_t attempt = 0;
    uint64_t last_sequence_number = 0;
    size_t queued_bytes = 0;
  };

  std::deque<Message> messages_;
  std::map<uint32_t, Source> sources_;
  size_t queued_bytes_ = 0;
};

}  // namespace flockfork
