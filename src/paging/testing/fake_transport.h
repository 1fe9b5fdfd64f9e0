#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <memory>
#include <set>
#include <thread>
#include <vector>

#include "base/condition_variable.h"
#include "transport/transport.h"

namespace flockfork {

// Serves a PageSource in the same process. It answers each request with that page alone, on its own
// thread, and offers the digest first if the sink has cached pages. Thread-safe.
class FakeSession final : public Session {
 public:
  FakeSession(SessionConfig config, std::shared_ptr<PageSource> source);

  // Passes the data pages of `range` that the sink does not have, on the calling thread.
  void SendPages(PageRange range);

  // While paused, requests are queued but not answered.
  void SetPaused(bool is_paused);

  // Makes UpdateGroup call `hook`. Must not run concurrently with it.
  void SetGroupUpdateHook(std::function<void()> hook) { on_group_update_ = std::move(hook); }

  bool IsRequested(PageIndex page) const;
  PageIndex GetLastFaultedPage() const { return last_faulted_page_; }
  bool WasSent(PageIndex page) const;
  uint64_t GetSentPageCount() const;
  PageSink& GetSink() const { return *config_.sink; }

  void RequestPage(PageIndex page) override {
    last_faulted_page_ = page;
    PrefetchPages({page, 1});
  }
  void PrefetchPages(PageRange range) override;
  void ForgetPages(PageRange range) override;
  void AddStandbyPages(PageRange range) override { ForgetPages(range); }
  void AddReadablePages(PageRange /*range*/) override {}
  void UpdateGroup(PeerGroup /*group*/) override { on_group_update_(); }
  bool IsComplete() const override;
  bool HasServerReportedMiss() const override { return false; }
  bool IsHelpingColdHost() const override { return false; }
  bool WaitForServer(Duration /*timeout*/) const override { return true; }
  TransportCounters GetCounters() const override { return {}; }

 private:
  struct Page {
    bool is_missing = false;
    bool is_data = false;
    bool was_sent = false;
  };

  void AnswerRequests(const std::stop_token& stop_token);
  void SendRun(PageRange run);

  const SessionConfig config_;
  const std::shared_ptr<PageSource> source_;
  std::function<void()> on_group_update_ = [] {};
  std::atomic<PageIndex> last_faulted_page_ = 0;
  mutable absl::Mutex mutex_;
  ConditionVariable has_requests_;
  std::vector<Page> pages_ ABSL_GUARDED_BY(mutex_);
  std::set<PageIndex> requests_ ABSL_GUARDED_BY(mutex_);
  uint64_t sent_page_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_paused_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

class FakeTransport final : public Transport {
 public:
  static constexpr Endpoint kEndpoint{.ipv4_address = 0x7f000001, .port = 1};

  // Selects what the next session serves.
  void SetSource(std::shared_ptr<PageSource> source) {
    const absl::MutexLock lock(&mutex_);
    source_ = std::move(source);
  }
  FakeSession& GetLastSession() const { return *last_session_; }

  absl::StatusOr<std::unique_ptr<Session>> OpenSession(SessionConfig config) override {
    const absl::MutexLock lock(&mutex_);
    auto session = std::make_unique<FakeSession>(std::move(config), source_);
    last_session_ = session.get();
    return session;
  }
  Endpoint GetEndpoint() const override { return kEndpoint; }
  TransportCounters GetCounters() const override { return {}; }

 private:
  absl::Mutex mutex_;
  std::shared_ptr<PageSource> source_ ABSL_GUARDED_BY(mutex_);
  std::atomic<FakeSession*> last_session_ = nullptr;
};

}  // namespace flockfork
