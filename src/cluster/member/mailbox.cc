#include "cluster/member/mailbox.h"

#include "base/status.h"

namespace flockfork {
namespace {

size_t GetFootprint(const MessageHeader& header) {
  constexpr size_t kOverheadBytes = 56;
  return kOverheadBytes + header.size_bytes;
}

}  // namespace

bool Mailbox::HasSpace(uint32_t source_id, uint64_t size_bytes) {
  return IsWithinCapacity(source_id) && queue_.HasSpace(size_bytes);
}

bool Mailbox::IsWithinCapacity(uint32_t source_id) {
  return queued_bytes_ < kSharedCapacityBytes ||
         sources_[source_id].queued_bytes < kSourceAllowanceBytes;
}

bool Mailbox::AddMessage(MessageHeader header, std::string_view data) {
  header.size_bytes = data.size();
  SupersedeAttempts(header.source_id, header.source_attempt);
  Source& source = sources_[header.source_id];
  if (header.source_attempt < source.attempt ||
      header.sequence_number <= source.last_sequence_number) {
    return true;
  }
  if (!IsWithinCapacity(header.source_id) || !queue_.PushMessage(header, data)) return false;
  source.last_sequence_number = header.sequence_number;
  source.queued_bytes += GetFootprint(header);
  queued_bytes_ += GetFootprint(header);
  return true;
}

void Mailbox::SupersedeAttempts(uint32_t source_id, uint32_t attempt) {
  Source& source = sources_[source_id];
  if (attempt <= source.attempt) return;
  queued_bytes_ -= source.queued_bytes;
  source = {.attempt = attempt};
  DropSupersededPrefix();
}

void Mailbox::DropSupersededPrefix() {
  while (const MessageHeader* header = queue_.PeekHeader()) {
    if (!drop_status_.ok() || header->source_attempt >= sources_[header->source_id].attempt) return;
    drop_status_ = queue_.PopMessage().status();
  }
}

absl::StatusOr<Message> Mailbox::TakeMessage() {
  FF_RETURN_IF_ERROR(drop_status_);
  FF_ASSIGN_OR_RETURN(Message message, queue_.PopMessage());
  sources_[message.source_id].queued_bytes -= GetFootprint(message);
  queued_bytes_ -= GetFootprint(message);
  DropSupersededPrefix();
  return message;
}

void Mailbox::ReturnMessage(Message message) {
  Source& source = sources_[message.source_id];
  if (message.source_attempt < source.attempt) return;
  source.queued_bytes += GetFootprint(message);
  queued_bytes_ += GetFootprint(message);
  queue_.RestoreMessage(std::move(message));
}

}  // namespace flockfork
