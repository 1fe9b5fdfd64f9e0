#include "cluster/member/mailbox.h"

namespace flockfork {
namespace {

size_t GetFootprint(const Message& message) { return sizeof message + message.data.size(); }

}  // namespace

bool Mailbox::HasSpace(uint32_t source_id) const {
  const auto source = sources_.find(source_id);
  return queued_bytes_ < kSharedCapacityBytes || source == sources_.end() ||
         source->second.queued_bytes < kSourceAllowanceBytes;
}

bool Mailbox::AddMessage(Message message) {
  SupersedeAttempts(message.source_id, message.source_attempt);
  Source& source = sources_[message.source_id];
  if (message.source_attempt < source.attempt ||
      message.sequence_number <= source.last_sequence_number) {
    return true;
  }
  if (!HasSpace(message.source_id)) return false;
  source.last_sequence_number = message.sequence_number;
  source.queued_bytes += GetFootprint(message);
  queued_bytes_ += GetFootprint(message);
  messages_.push_back(std::move(message));
  return true;
}

void Mailbox::SupersedeAttempts(uint32_t source_id, uint32_t attempt) {
  Source& source = sources_[source_id];
  if (attempt <= source.attempt) return;
  if (source.queued_bytes > 0) {
    std::erase_if(messages_,
                  [&](const Message& message) { return message.source_id == source_id; });
    queued_bytes_ -= source.queued_bytes;
  }
  source = {.attempt = attempt};
}

Message Mailbox::TakeMessage() {
  Message message = std::move(messages_.front());
  messages_.pop_front();
  sources_[message.source_id].queued_bytes -= GetFootprint(message);
  queued_bytes_ -= GetFootprint(message);
  return message;
}

void Mailbox::ReturnMessage(Message message) {
  Source& source = sources_[message.source_id];
  if (message.source_attempt < source.attempt) return;
  source.queued_bytes += GetFootprint(message);
  queued_bytes_ += GetFootprint(message);
  messages_.push_front(std::move(message));
}

}  // namespace flockfork
