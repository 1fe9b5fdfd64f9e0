// Concurrent Control calls from one thread.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <grpcpp/alarm.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "proto/control.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"

namespace flockfork {

inline constexpr uint32_t kControlProtocolVersion = 8;

// Makes the calls of one fork. Callbacks run inside Poll and Drain. Only InterruptPoll is
// thread-safe.
class ControlClient {
 public:
  using Stub = proto::Control::Stub;
  template <typename Request, typename Reply, typename ServiceStub = Stub>
  using Method = std::unique_ptr<grpc::ClientAsyncResponseReader<Reply>> (ServiceStub::*)(
      grpc::ClientContext*, const Request&, grpc::CompletionQueue*);
  template <typename Reply>
  using Callback = std::function<void(const absl::Status&, const std::type_identity_t<Reply>&)>;

  ControlClient(ChannelPool& channels, std::string fork_id, uint64_t epoch)
      : channels_(channels), fork_id_(std::move(fork_id)), epoch_(epoch) {}
  ControlClient(const ControlClient&) = delete;
  ControlClient& operator=(const ControlClient&) = delete;
  ~ControlClient();

  // The coordinator's epoch in the headers of calls.
  uint64_t GetEpoch() const { return epoch_; }
  void SetEpoch(uint64_t epoch) { epoch_ = epoch; }

  using CallId = uint64_t;

  // Sets the header of `request` and starts the call. `request` can be reused at once.
  template <typename Request, typename Reply, typename ServiceStub>
  CallId StartCall(const proto::HostReference& host, Method<Request, Reply, ServiceStub> method,
                   Request& request, TimePoint deadline,
                   std::type_identity_t<Callback<Reply>> on_finish) {
    *request.mutable_header() = MakeHeader(host);
    auto call = std::make_unique<TypedCall<Reply>>();
    call->on_finish = std::move(on_finish);
    SetDeadline(call->context, deadline);
    ServiceStub stub(channels_.GetChannel(host));
    call->reader = (stub.*method)(&call->context, request, &queue_);
    call->reader->Finish(&call->reply, &call->status, static_cast<Call*>(call.get()));
    return AddCall(std::move(call));
  }

  // The same for the streaming call. `on_end` runs last, whatever the status.
  void StartForwardCalls(const proto::HostReference& host, proto::ForwardCallsRequest& request,
                         TimePoint deadline,
                         std::function<void(const proto::ForwardCallsReply&)> on_reply,
                         std::function<void()> on_end);

  // Without this, the calling thread performs the TLS handshakes of its calls one after the other.
  void StartConnecting(std::span<const proto::HostReference> hosts) {
    channels_.StartConnecting(hosts);
  }

  // Waits until a call has finished or `deadline` passes, and runs the callbacks that are due.
  void Poll(TimePoint deadline);
  // Makes the current or next Poll return. Never blocks.
  void InterruptPoll();
  // Waits for every call, or until `deadline`.
  void Drain(TimePoint deadline = TimePoint::max());
  // Ends the calls in progress without running their callbacks.
  void CancelCalls();
  // The same for one call. Does not wait.
  void CancelCall(CallId id);

 private:
  struct Call {
    virtual ~Call() = default;
    // Handles the completion of an operation. Returns true if that was the call's last.
    virtual bool HandleCompletion(bool is_ok) = 0;
    void Cancel() {
      is_cancelled = true;
      context.TryCancel();
    }

    grpc::ClientContext context;
    grpc::Status status;
    CallId id = 0;
    bool is_cancelled = false;
  };

  template <typename Reply>
  struct TypedCall : Call {
    bool HandleCompletion(bool /*is_ok*/) override {
      if (!is_cancelled) on_finish(FromGrpcStatus(status), reply);
      return true;
    }

    Reply reply;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Reply>> reader;
    Callback<Reply> on_finish;
  };

  struct StreamingCall;

  CallId AddCall(std::unique_ptr<Call> call);
  proto::CallHeader MakeHeader(const proto::HostReference& host) const;

  ChannelPool& channels_;
  const std::string fork_id_;
  uint64_t epoch_;
  CallId last_call_id_ = 0;
  grpc::CompletionQueue queue_;
  grpc::Alarm interrupt_;
  std::atomic<bool> is_interrupt_pending_ = false;
  absl::flat_hash_set<std::unique_ptr<Call>> calls_;
};

}  // namespace flockfork
