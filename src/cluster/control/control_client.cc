#include "cluster/control/control_client.h"

namespace flockfork {

struct ControlClient::StreamingCall : Call {
  bool HandleCompletion(bool is_ok) override {
    if (is_finishing) {
      if (!is_cancelled) on_end();
      return true;
    }
    if (std::exchange(is_reading, true) && is_ok && !is_cancelled) on_reply(reply);
    is_finishing = !is_ok;
    Call* const tag = this;
    is_finishing ? reader->Finish(&status, tag) : reader->Read(&reply, tag);
    return false;
  }

  proto::ForwardCallsReply reply;
  std::unique_ptr<grpc::ClientAsyncReader<proto::ForwardCallsReply>> reader;
  std::function<void(const proto::ForwardCallsReply&)> on_reply;
  std::function<void()> on_end;
  bool is_reading = false;
  bool is_finishing = false;
};

ControlClient::~ControlClient() {
  CancelCalls();
  while (is_interrupt_pending_) Poll(TimePoint::max());
}

void ControlClient::StartForwardCalls(const proto::HostReference& host,
                                      proto::ForwardCallsRequest& request, TimePoint deadline,
                                      std::function<void(const proto::ForwardCallsReply&)> on_reply,
                                      std::function<void()> on_end) {
  *request.mutable_header() = MakeHeader(host);
  auto call = std::make_unique<StreamingCall>();
  call->on_reply = std::move(on_reply);
  call->on_end = std::move(on_end);
  SetDeadline(call->context, deadline);
  call->reader =
      Stub(channels_.GetChannel(host))
          .AsyncForwardCalls(&call->context, request, &queue_, static_cast<Call*>(call.get()));
  AddCall(std::move(call));
}

ControlClient::CallId ControlClient::AddCall(std::unique_ptr<Call> call) {
  call->id = ++last_call_id_;
  calls_.insert(std::move(call));
  return last_call_id_;
}

void ControlClient::Poll(TimePoint deadline) {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.AsyncNext(&tag, &is_ok, ToGrpcDeadline(deadline)) ==
         grpc::CompletionQueue::GOT_EVENT) {
    if (tag == &interrupt_) {
      is_interrupt_pending_ = false;
    } else if (auto* const call = static_cast<Call*>(tag); call->HandleCompletion(is_ok)) {
      calls_.erase(call);
    }
    deadline = Clock::now();
  }
}

void ControlClient::InterruptPoll() {
  if (is_interrupt_pending_.exchange(true)) return;
  interrupt_.Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), &interrupt_);
}

void ControlClient::Drain(TimePoint deadline) {
  while (!calls_.empty() && Clock::now() < deadline) Poll(deadline);
}

void ControlClient::CancelCalls() {
  for (const auto& call : calls_) call->Cancel();
  Drain();
}

void ControlClient::CancelCall(CallId id) {
  for (const auto& call : calls_) {
    if (call->id == id) call->Cancel();
  }
}

proto::CallHeader ControlClient::MakeHeader(const proto::HostReference& host) const {
  proto::CallHeader header;
  header.set_protocol_version(kControlProtocolVersion);
  header.set_fork_id(fork_id_);
  header.set_epoch(epoch_);
  header.set_host_incarnation(host.incarnation());
  return header;
}

}  // namespace flockfork
