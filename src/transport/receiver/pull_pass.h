#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "transport/peer_context.h"
#include "transport/timing.h"

namespace flockfork {

// One pass over the image that requests a set of pages, a few pull requests at a time from each of
// its sources. A faster source therefore gets more requests.
class PullPass {
 public:
  struct Plan {
    std::optional<Endpoint> source;  // If absent, the caller uses SetSources.
    proto::PullRequest::Scope scope = proto::PullRequest::SHARED;
    bool is_background = false;
    bool is_offer = false;

    bool operator==(const Plan&) const = default;
  };

  enum class Outcome { kDone, kDeferred, kUnreachable };

  static constexpr Duration kDefaultSourceTimeout = 700ms;

  // `get_word` gives the set, one PageSet word at a time, when its part is requested.
  // A source is unreachable if it has not replied for `source_timeout`.
  PullPass(PeerContext& context, Plan plan, std::function<uint64_t(uint64_t)> get_word,
           Duration source_timeout = kDefaultSourceTimeout);

  // The requests of earlier sources that are not in `endpoints` go to the others.
  void SetSources(std::span<const Endpoint> endpoints);

  // Returns the request that `reply` completes, if any.
  std::optional<proto::PullRequest> HandleReply(const proto::PullReply& reply);

  // Returns the outcome once the pass has ended.
  std::optional<Outcome> RunDueActions(Wakeup& wakeup);

  // Tells the sources to drop the unfinished requests, which they otherwise do after a timeout.
  void CancelRequests();

  const Plan& GetPlan() const { return plan_; }
  uint64_t GetReceivedPageCount() const { return received_page_count_; }

 private:
  struct WordRange {
    uint64_t begin_index = 0;
    uint64_t end_index = 0;
  };
  struct Request {
    proto::ControlMessage message;
    WordRange words;
    TimePoint start_time;
    TimePoint next_send_time;
  };
  struct Source {
    std::deque<Request> requests;
    TimePoint reply_time;
    TimePoint resume_time;        // It gets no request before.
    Duration request_duration{};  // Of its last request.
  };

  // No effect if every page has been requested.
  void AddRequest(Source& source);
  // Cancels the requests of `source`, and leaves their pages to the other sources.
  void WithdrawRequests(Endpoint endpoint, Source& source);
  // Ends the wait for a source that is much slower than an idle one.
  void WithdrawSlowRequests(Wakeup& wakeup);

  PeerContext& context_;
  Plan plan_;
  std::function<uint64_t(uint64_t)> get_word_;
  Duration source_timeout_;
  std::deque<WordRange> unrequested_words_;
  std::map<Endpoint, Source> sources_;
  Outcome failure_ = Outcome::kUnreachable;  // The outcome if no source is left.
  uint64_t received_page_count_ = 0;
};

}  // namespace flockfork
