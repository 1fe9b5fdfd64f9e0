#include "cluster/control_client.h"

namespace flockfork {

ControlClient::~ControlClient() { CancelCalls(); }

void ControlClient::Poll(TimePoint deadline) {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.AsyncNext(&tag, &is_ok, ToGrpcDeadline(deadline)) ==
         grpc::CompletionQueue::GOT_EVENT) {
    const auto node = calls_.extract(static_cast<Call*>(tag));
    if (!node.value()->is_cancelled) node.value()->RunCallback();
    deadline = Clock::now();
  }
}

void ControlClient::Drain() {
  while (!calls_.empty()) Poll(TimePoint::max());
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
