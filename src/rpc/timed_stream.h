#pragma once

#include <grpcpp/grpcpp.h>

#include <any>
#include <functional>
#include <memory>
#include <stop_token>

#include "base/status.h"
#include "rpc/status.h"

namespace flockfork {

// The client side of a bidirectional call in which each operation blocks for a limited time. A
// deadline on the whole call cannot tell a long transfer from a stalled one. Every error ends the
// call, and later operations return it again. The destructor cancels the call. Not thread-safe.
template <typename Request, typename Response>
class TimedStream {
 public:
  using Call = grpc::ClientAsyncReaderWriter<Request, Response>;

  // `prepare` is a stub's PrepareAsync method. A stop request cancels the call.
  template <typename Stub>
  TimedStream(Stub stub,
              std::unique_ptr<Call> (Stub::*prepare)(grpc::ClientContext*, grpc::CompletionQueue*),
              const std::stop_token& stop_token = {})
      : stub_(stub),
        call_((stub.*prepare)(&context_, &queue_)),
        cancel_on_stop_(stop_token, [this] { context_.TryCancel(); }) {
    // A corked start completes no operation: the headers travel with the first write.
    context_.set_initial_metadata_corked(true);
    call_->StartCall(this);
  }

  ~TimedStream() {
    if (is_finished_) return;
    context_.TryCancel();
    if (has_written_) Finish(1s).IgnoreError();
  }

  // The first operation must be a write.
  absl::Status Write(const Request& request, Duration timeout) {
    if (!is_finished_) {
      has_written_ = true;
      call_->Write(request, this);
      if (WaitForCompletion(timeout)) return absl::OkStatus();
    }
    FF_RETURN_IF_ERROR(Finish(timeout));
    return absl::InternalError("the server ended the call before the last request");
  }

  // Returns false once the server has ended the call with status OK.
  absl::StatusOr<bool> Read(Response& response, Duration timeout) {
    if (!is_finished_) {
      call_->Read(&response, this);
      if (WaitForCompletion(timeout)) return true;
    }
    FF_RETURN_IF_ERROR(Finish(timeout));
    return false;
  }

 private:
  absl::Status Finish(Duration timeout) {
    if (std::exchange(is_finished_, true)) return status_;
    grpc::Status status;
    call_->Finish(&status, this);
    WaitForCompletion(timeout);
    status_ = has_timed_out_ ? absl::UnavailableError(absl::StrFormat(
                                   "no response within %d ms", ToMicroseconds(timeout) / 1000))
                             : FromGrpcStatus(status);
    return status_;
  }

  bool WaitForCompletion(Duration timeout) {
    void* tag = nullptr;
    bool succeeded = false;
    if (queue_.AsyncNext(&tag, &succeeded, ToGrpcDeadline(Clock::now() + timeout)) ==
        grpc::CompletionQueue::GOT_EVENT) {
      return succeeded;
    }
    has_timed_out_ = true;
    context_.TryCancel();
    queue_.Next(&tag, &succeeded);
    return false;
  }

  // Releases the channel after its last use. `context_` does so too, but inside gRPC, where
  // ThreadSanitizer cannot see that this precedes the channel's deletion.
  std::any stub_;
  grpc::CompletionQueue queue_;
  grpc::ClientContext context_;
  std::unique_ptr<Call> call_;
  std::stop_callback<std::function<void()>> cancel_on_stop_;
  bool has_written_ = false;
  bool has_timed_out_ = false;
  bool is_finished_ = false;
  absl::Status status_;
};

}  // namespace flockfork
