// The connection between a clone's daemon, the worker, and the daemon that has its task queue.
#pragma once

#include <absl/synchronization/mutex.h>

#include <deque>

#include "protocol/guest_protocol.h"
#include "rpc/tls_connection.h"
#include "tasks/payload_store.h"

namespace flockfork {

inline constexpr uint32_t kTaskStreamVersion = 1;

enum class FrameType : uint32_t {
  kKeepalive = 0,

  // From the worker, after its WorkerHello. Each of these sets slot_count.
  kDemand = 1,
  kResume = 2,   // The clone holds task_id from an earlier connection.
  kOutput = 3,   // value is the execution time in microseconds. Payload: the output.
  kFailure = 4,  // value is a RunFailure. Payload: the reason.
  // A thread of the clone is blocked in a file system. value is 1 if it belongs to the task child
  // that holds task_id.
  kStall = 9,

  // From the queue.
  kTask = 5,  // value has the bits below. Payload: the input.
  kCancel = 6,
  kEnd = 7,      // value is 1 if the consumer needs no more of this worker, and 0 if it is gone.
  kRefusal = 8,  // The queue belongs to another user.
  kAbort = 10,  // Answers a kStall with the value 1: kill that child, and fail its run as kStalled.
};

inline constexpr int64_t kExclusiveRunBit = 1;
inline constexpr int64_t kSingleRunBit = 2;  // See task_protocol::kSingleRunFlag.

// A worker kills its single runs when their stream ends, and closes it once they have exited, or
// after this time.
inline constexpr Duration kRunExitTimeout = 5s;

// Integers are little-endian.
struct FrameHeader {
  FrameType type{};
  uint32_t slot_count = 0;
  uint64_t task_id = 0;
  int64_t value = 0;
  uint64_t payload_bytes = 0;
};

struct WorkerHello {
  uint32_t version = kTaskStreamVersion;
  uint32_t owner_uid = 0;
  uint64_t queue_id = 0;  // 0 selects the queue of the parent of fork_id.
  uint32_t clone_id = 0;
  uint32_t max_attempts = 0;
  char fork_id[guest_protocol::kForkIdCapacity] = {};
  char host_name[64] = {};
};

// Exchanges frames in both directions on the thread that calls ExchangeFrames.
class TaskStream {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Returns the destination of the frame's payload.
    virtual std::shared_ptr<Payload> AllocatePayload(const FrameHeader& header) = 0;
    virtual void HandleFrame(const FrameHeader& header, std::shared_ptr<const Payload> payload) = 0;
    // Called after each group of frames, and at the time that it last returned.
    virtual TimePoint RunDueActions() = 0;
  };

  static absl::StatusOr<std::unique_ptr<TaskStream>> Connect(const TlsContext& tls,
                                                             const proto::HostReference& host,
                                                             const WorkerHello& hello);
  // Stores a `hello` with the current version and terminated strings.
  static absl::StatusOr<std::unique_ptr<TaskStream>> Accept(const TlsContext& tls, UniqueFd socket,
                                                            WorkerHello& hello);

  // Returns why the stream has ended: the peer has closed it, or has sent nothing for 5 s.
  absl::Status ExchangeFrames(Handler& handler);
  // In place of ExchangeFrames: sends one frame of `type`, and waits for the end of the stream.
  void SendOnlyFrame(const FrameHeader& header);

  // These two are thread-safe and do not block. SendFrame sets header.payload_bytes. A deferred
  // frame can wait until after the next call of Handler::RunDueActions.
  void SendFrame(FrameHeader header, std::shared_ptr<const Payload> payload = nullptr,
                 bool is_deferred = false);
  // Closes the stream after the queued frames, and drops later ones.
  void FinishSending();

 private:
  struct Frame {
    FrameHeader header;
    std::shared_ptr<const Payload> payload;
  };

  static absl::StatusOr<std::unique_ptr<TaskStream>> Create(TlsConnection connection);
  TaskStream(TlsConnection connection, UniqueFd wake_event)
      : connection_(std::move(connection)), wake_event_(std::move(wake_event)) {}

  // Each transfers a bounded amount, and returns true if more remains to be done.
  absl::StatusOr<bool> ReadFrames(Handler& handler);
  absl::StatusOr<bool> WriteFrames();
  absl::Status PrepareUnsentBytes();
  std::optional<Frame> TakeFrame();
  bool IsSendingFinished();

  TlsConnection connection_;
  const UniqueFd wake_event_;

  FrameHeader incoming_header_;
  size_t incoming_header_bytes_ = 0;
  std::shared_ptr<Payload> incoming_payload_;
  std::vector<std::byte> read_scratch_;
  TimePoint last_read_time_ = Clock::now();

  std::span<const std::byte> unsent_bytes_;  // In one of the next three.
  std::string small_frames_;
  std::shared_ptr<const Payload> outgoing_payload_;
  std::vector<std::byte> write_scratch_;
  uint64_t outgoing_offset_ = 0;

  absl::Mutex mutex_;
  std::deque<Frame> queued_frames_ ABSL_GUARDED_BY(mutex_);
  bool is_write_requested_ ABSL_GUARDED_BY(mutex_) = false;  // Until queued_frames_ is empty.
  bool is_finishing_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
