#include "tasks/task_stream.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/status.h"
#include "protocol/task_protocol.h"

namespace flockfork {
namespace {

constexpr Duration kKeepaliveInterval = 1s;
constexpr Duration kPeerTimeout = 5s;
// Neither direction waits for more than this much of the other.
constexpr size_t kMaxTransferBytes = 1 << 20;
// Smaller frames are copied, so that several share a TLS record.
constexpr size_t kTlsRecordBytes = 16 << 10;

class DiscardingHandler : public TaskStream::Handler {
 public:
  std::shared_ptr<Payload> AllocatePayload(const FrameHeader& header) override {
    return Payload::CreateDiscarding(header.payload_bytes);
  }
  void HandleFrame(const FrameHeader& /*header*/,
                   std::shared_ptr<const Payload> /*payload*/) override {}
  TimePoint RunDueActions() override { return TimePoint::max(); }
};

}  // namespace

absl::StatusOr<std::unique_ptr<TaskStream>> TaskStream::Connect(const TlsContext& tls,
                                                                const proto::HostReference& host,
                                                                const WorkerHello& hello) {
  FF_ASSIGN_OR_RETURN(TlsConnection connection, tls.Connect(host, Clock::now() + kPeerTimeout));
  FF_ASSIGN_OR_RETURN(std::unique_ptr<TaskStream> stream, Create(std::move(connection)));
  AppendStructure(hello, stream->small_frames_);
  stream->unsent_bytes_ = std::as_bytes(std::span(stream->small_frames_));
  return stream;
}

absl::StatusOr<std::unique_ptr<TaskStream>> TaskStream::Accept(const TlsContext& tls,
                                                               UniqueFd socket,
                                                               WorkerHello& hello) {
  const TimePoint deadline = Clock::now() + kPeerTimeout;
  FF_ASSIGN_OR_RETURN(TlsConnection connection, tls.Accept(std::move(socket), deadline));
  FF_RETURN_IF_ERROR(connection.ReadFully(std::as_writable_bytes(std::span(&hello, 1)), deadline));
  if (hello.version != kTaskStreamVersion) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the peer speaks task stream version %d and this host version %d",
                        hello.version, kTaskStreamVersion));
  }
  hello.fork_id[sizeof hello.fork_id - 1] = hello.host_name[sizeof hello.host_name - 1] = '\0';
  return Create(std::move(connection));
}

absl::StatusOr<std::unique_ptr<TaskStream>> TaskStream::Create(TlsConnection connection) {
  UniqueFd wake_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wake_event.IsValid()) return MakeErrnoError("eventfd failed");
  return std::unique_ptr<TaskStream>(new TaskStream(std::move(connection), std::move(wake_event)));
}

absl::Status TaskStream::ExchangeFrames(Handler& handler) {
  TimePoint keepalive_time = Clock::now() + kKeepaliveInterval;
  while (true) {
    // Before the read, so that a pause of this host does not count as the peer's timeout.
    const TimePoint now = Clock::now();
    FF_ASSIGN_OR_RETURN(const bool can_read_more, ReadFrames(handler));
    if (now > last_read_time_ + kPeerTimeout) {
      return absl::DeadlineExceededError("the peer has sent nothing for 5 s");
    }
    if (now >= keepalive_time) {
      keepalive_time = now + kKeepaliveInterval;
      SendFrame({FrameType::kKeepalive});
    }
    const TimePoint wake_time = std::min(handler.RunDueActions(), keepalive_time);
    eventfd_t wake_count = 0;
    eventfd_read(wake_event_.Get(), &wake_count);
    FF_ASSIGN_OR_RETURN(const bool has_unsent_bytes, WriteFrames());
    // The peer closes first: closing a socket with unread bytes would discard those in transit.
    if (!has_unsent_bytes && IsSendingFinished()) shutdown(connection_.GetFd(), SHUT_WR);
    if (can_read_more) continue;

    std::array<pollfd, 2> events{{{connection_.GetFd(), POLLIN}, {wake_event_.Get(), POLLIN}}};
    if (has_unsent_bytes) events[0].events |= POLLOUT;
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(wake_time - Clock::now());
    poll(events.data(), events.size(), static_cast<int>(std::max(timeout, 0ms).count()));
  }
}

void TaskStream::SendOnlyFrame(const FrameHeader& header) {
  SendFrame(header);
  FinishSending();
  DiscardingHandler handler;
  ExchangeFrames(handler).IgnoreError();
}

absl::StatusOr<bool> TaskStream::ReadFrames(Handler& handler) {
  const std::span header_bytes = std::as_writable_bytes(std::span(&incoming_header_, 1));
  for (size_t total_bytes = 0; total_bytes < kMaxTransferBytes;) {
    const std::span<std::byte> buffer = incoming_payload_ != nullptr
                                            ? incoming_payload_->GetWriteBuffer(read_scratch_)
                                            : header_bytes.subspan(incoming_header_bytes_);
    FF_ASSIGN_OR_RETURN(const size_t size_bytes, connection_.ReadSome(buffer));
    if (size_bytes == 0) return false;
    if (total_bytes == 0) last_read_time_ = Clock::now();
    total_bytes += size_bytes;

    if (incoming_payload_ != nullptr) {
      incoming_payload_->CommitWrite(buffer.first(size_bytes));
    } else {
      incoming_header_bytes_ += size_bytes;
      if (incoming_header_bytes_ < header_bytes.size()) continue;
      if (incoming_header_.payload_bytes > task_protocol::kMaxPayloadBytes) {
        return absl::DataLossError(absl::StrFormat("payload_bytes=%d exceeds the limit of a frame",
                                                   incoming_header_.payload_bytes));
      }
      incoming_header_bytes_ = 0;
      incoming_payload_ = handler.AllocatePayload(incoming_header_);
    }
    if (incoming_payload_->GetWriteBuffer(read_scratch_).empty()) {
      handler.HandleFrame(incoming_header_, std::exchange(incoming_payload_, nullptr));
    }
  }
  return true;
}

absl::StatusOr<bool> TaskStream::WriteFrames() {
  for (size_t total_bytes = 0; total_bytes < kMaxTransferBytes;) {
    if (unsent_bytes_.empty()) FF_RETURN_IF_ERROR(PrepareUnsentBytes());
    if (unsent_bytes_.empty()) {
      FF_ASSIGN_OR_RETURN(const bool is_flushed, connection_.FlushWrites());
      return !is_flushed;
    }
    FF_ASSIGN_OR_RETURN(const size_t size_bytes, connection_.WriteSome(unsent_bytes_));
    if (size_bytes == 0) break;
    unsent_bytes_ = unsent_bytes_.subspan(size_bytes);
    total_bytes += size_bytes;
  }
  return true;
}

absl::Status TaskStream::PrepareUnsentBytes() {
  if (outgoing_payload_ != nullptr && outgoing_offset_ < outgoing_payload_->GetSize()) {
    FF_ASSIGN_OR_RETURN(unsent_bytes_,
                        outgoing_payload_->ReadBlock(outgoing_offset_, write_scratch_));
    outgoing_offset_ += unsent_bytes_.size();
    return absl::OkStatus();
  }
  outgoing_payload_.reset();
  outgoing_offset_ = 0;
  small_frames_.clear();
  while (outgoing_payload_ == nullptr && small_frames_.size() < kTlsRecordBytes) {
    std::optional<Frame> frame = TakeFrame();
    if (!frame) break;
    AppendStructure(frame->header, small_frames_);
    if (frame->header.payload_bytes >= kTlsRecordBytes) {
      outgoing_payload_ = std::move(frame->payload);
    } else if (frame->payload != nullptr) {
      FF_RETURN_IF_ERROR(frame->payload->AppendTo(small_frames_));
    }
  }
  unsent_bytes_ = std::as_bytes(std::span(small_frames_));
  return absl::OkStatus();
}

std::optional<TaskStream::Frame> TaskStream::TakeFrame() {
  const absl::MutexLock lock(&mutex_);
  if (queued_frames_.empty()) {
    is_write_requested_ = false;
    return std::nullopt;
  }
  Frame frame = std::move(queued_frames_.front());
  queued_frames_.pop_front();
  return frame;
}

bool TaskStream::IsSendingFinished() {
  const absl::MutexLock lock(&mutex_);
  return is_finishing_ && queued_frames_.empty();
}

void TaskStream::SendFrame(FrameHeader header, std::shared_ptr<const Payload> payload,
                           bool is_deferred) {
  header.payload_bytes = payload != nullptr ? payload->GetSize() : 0;
  absl::ReleasableMutexLock lock(&mutex_);
  if (is_finishing_) return;
  queued_frames_.push_back({header, std::move(payload)});
  if (is_deferred || std::exchange(is_write_requested_, true)) return;
  lock.Release();
  eventfd_write(wake_event_.Get(), 1);
}

void TaskStream::FinishSending() {
  const absl::MutexLock lock(&mutex_);
  if (!std::exchange(is_finishing_, true)) eventfd_write(wake_event_.Get(), 1);
}

}  // namespace flockfork
