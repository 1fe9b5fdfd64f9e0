#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "transport/peer_context.h"
#include "transport/timing.h"

namespace flockfork {

// One pass over the image that asks one source for a set of pages, a few pull requests at a time.
class PullPass {
 public:
  struct Plan {
    Endpoint source;
    proto::PullRequest::Scope scope = proto::PullRequest::SHARED;
    bool is_background = false;
    bool is_offer = false;

    bool operator==(const Plan&) const = default;
  };

  enum class Outcome { kDone, kDeferred, kUnreachable };

  // `get_word` gives the set, one PageSet word at a time, when its part is requested.
  PullPass(PeerContext& context, Plan plan, std::function<uint64_t(uint64_t)> get_word);

  // Returns the request that `reply` completes, if any.
  std::optional<proto::PullRequest> HandleReply(const proto::PullReply& reply);

  // Returns the outcome once the pass has ended.
  std::optional<Outcome> RunDueActions(Wakeup& wakeup);

  // Tells the source to drop the unfinished requests, which it otherwise does after a timeout.
  void CancelRequests();

  const Plan& GetPlan() const { return plan_; }
  uint64_t GetReceivedPageCount() const { return received_page_count_; }

 private:
  struct Request {
    proto::ControlMessage message;
    TimePoint next_send_time;
  };

  // Returns false at the end of the image.
  bool AddRequest();

  PeerContext& context_;
  Plan plan_;
  std::function<uint64_t(uint64_t)> get_word_;
  uint64_t next_word_index_ = 0;
  std::deque<Request> requests_;
  TimePoint reply_time_;
  bool is_deferred_ = false;
  uint64_t received_page_count_ = 0;
};

}  // namespace flockfork
