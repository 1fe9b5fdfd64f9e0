#include "cluster/member/message_queue.h"

#include <fcntl.h>

#include "base/file_io.h"
#include "base/page.h"

namespace flockfork {
namespace {

// Messages leave this much above min_free_disk_mib: their senders can wait, and a commit cannot.
constexpr uint64_t kResultHeadroomBytes = uint64_t{1} << 30;
constexpr uint64_t kHolePunchBytes = 1 << 20;

absl::Status ReadExactly(const TemporaryFile& file, uint64_t offset, std::span<std::byte> bytes) {
  const absl::StatusOr<size_t> size_bytes = ReadFullyAt(file.GetFd(), offset, bytes);
  if (size_bytes.ok() && *size_bytes == bytes.size()) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrCat("cannot read a message from ", file.GetPath().string(), ": ",
                   size_bytes.ok() ? "the file is truncated" : size_bytes.status().message()));
}

}  // namespace

bool MessageQueue::HasSpace(uint64_t size_bytes) {
  return PeekHeader() == nullptr ||
         (!spill_file_ && account_.TryCharge(sizeof(Message) + size_bytes)) ||
         CheckSpillSpace(size_bytes).ok();
}

bool MessageQueue::PushMessage(const MessageHeader& header, std::string_view data) {
  const uint64_t memory_bytes = sizeof(Message) + data.size();
  auto charge = spill_file_ ? std::nullopt : account_.TryCharge(memory_bytes);
  if (!charge) {
    if (SpillMessage(header, data).ok()) return true;
    if (PeekHeader() != nullptr) return false;
    charge = account_.ForceCharge(memory_bytes);
  }
  messages_.push_back({header, *std::move(charge), std::string(data)});
  return true;
}

const MessageHeader* MessageQueue::PeekHeader() const {
  if (!messages_.empty()) return &messages_.front();
  return spill_file_ ? &spill_file_->first_header : nullptr;
}

absl::StatusOr<Message> MessageQueue::PopMessage() {
  if (!messages_.empty()) {
    Message message = std::move(messages_.front());
    messages_.pop_front();
    return message;
  }
  SpillFile& spill = *spill_file_;
  const uint64_t size_bytes = spill.first_header.size_bytes;
  Message message{spill.first_header, account_.ForceCharge(sizeof(Message) + size_bytes),
                  std::string(size_bytes, '\0')};
  const uint64_t data_offset = spill.begin_offset + sizeof(MessageHeader);
  FF_RETURN_IF_ERROR(
      ReadExactly(spill.file, data_offset, std::as_writable_bytes(std::span(message.data))));
  const uint64_t next_offset = data_offset + size_bytes;
  if (next_offset == spill.end_offset) {
    spill_file_.reset();
    return message;
  }
  MessageHeader next_header;
  FF_RETURN_IF_ERROR(
      ReadExactly(spill.file, next_offset, std::as_writable_bytes(std::span(&next_header, 1))));
  // A queue that never becomes empty must not keep the blocks that it has delivered.
  if (const uint64_t hole_bytes = RoundDown(next_offset, kHolePunchBytes);
      hole_bytes > spill.begin_offset) {
    fallocate(spill.file.GetFd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(hole_bytes));
  }
  spill.first_header = next_header;
  spill.begin_offset = next_offset;
  return message;
}

absl::Status MessageQueue::CheckSpillSpace(uint64_t size_bytes) const {
  return directory_.CheckDiskSpace(kResultHeadroomBytes + size_bytes);
}

absl::Status MessageQueue::SpillMessage(const MessageHeader& header, std::string_view data) {
  FF_RETURN_IF_ERROR(CheckSpillSpace(data.size()));
  if (!spill_file_) {
    FF_ASSIGN_OR_RETURN(TemporaryFile file, directory_.CreateFile());
    spill_file_ = std::make_unique<SpillFile>(SpillFile{std::move(file), header});
  }
  SpillFile& spill = *spill_file_;
  const uint64_t record_bytes = sizeof header + data.size();
  absl::Status status = directory_.WriteWithinLimit(record_bytes, [&] {
    const int fd = spill.file.GetFd();
    FF_RETURN_IF_ERROR(WriteFullyAt(fd, spill.end_offset, std::as_bytes(std::span(&header, 1))));
    return WriteFullyAt(fd, spill.end_offset + sizeof header, std::as_bytes(std::span(data)));
  });
  if (status.ok()) spill.end_offset += record_bytes;
  if (spill.end_offset == 0) spill_file_.reset();
  return status;
}

}  // namespace flockfork
