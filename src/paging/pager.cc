#include "paging/pager.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <utility>

#include "base/status.h"
#include "paging/attached_clone.h"
#include "paging/page_cache.h"
#include "paging/received_image.h"

namespace flockfork {
namespace {

// The generation on the parent's host.
class SnapshotGeneration final : public Generation {
 public:
  SnapshotGeneration(std::shared_ptr<PageSource> snapshot, std::unique_ptr<Session> session)
      : snapshot_(std::move(snapshot)), session_(std::move(session)) {}

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    return snapshot_->ReadPages(first_page, destination);
  }

  void UpdateGroup(PeerGroup group) override { session_->UpdateGroup(std::move(group)); }

  bool IsComplete() const override { return true; }

  absl::StatusOr<std::unique_ptr<CloneMemory>> AttachClone(
      UniqueFd /*userfaultfd*/, pid_t /*pid*/, int /*kill_pidfd*/,
      std::function<void(absl::Status)> /*on_failure*/) override {
    return absl::FailedPreconditionError("a clone cannot run on its parent's host");
  }

 private:
  const std::shared_ptr<PageSource> snapshot_;
  const std::unique_ptr<Session> session_;
};

bool IsServer(const PeerGroup& group, Endpoint endpoint) {
  return std::ranges::find(group.servers, endpoint) != group.servers.end();
}

// The generation on the host of a clone or of a standby.
class ReceivingGeneration final : public Generation,
                                  public std::enable_shared_from_this<ReceivingGeneration> {
 public:
  ReceivingGeneration(std::unique_ptr<ReceivedImage> image, std::unique_ptr<Session> session,
                      Endpoint endpoint, const PagerOptions& options, PagingCounters& counters)
      : endpoint_(endpoint),
        options_(options),
        counters_(counters),
        image_(std::move(image)),
        session_(std::move(session)) {
    image_->SetSession(session_.get());
  }

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    return image_->ReadPages({first_page, destination});
  }

  void UpdateGroup(PeerGroup group) override {
    const std::lock_guard lock(mutex_);
    const bool is_standby = IsServer(group, endpoint_);
    if (image_->SetStandby(is_standby)) {
      pinning_thread_ = {};
      is_copy_pinned_ = false;
      if (is_standby) {
        pinning_thread_ = std::jthread([this](const std::stop_token& stop_token) {
          image_->PinEarlierPages(stop_token);
          is_copy_pinned_ = true;
        });
      }
    }
    session_->UpdateGroup(std::move(group));
  }

  bool IsComplete() const override { return is_copy_pinned_ && session_->IsComplete(); }

  absl::StatusOr<std::unique_ptr<CloneMemory>> AttachClone(
      UniqueFd userfaultfd, pid_t pid, int kill_pidfd,
      std::function<void(absl::Status)> on_failure) override {
    return AttachedClone::Create({shared_from_this(), image_.get()}, options_, counters_,
                                 std::move(userfaultfd), pid, kill_pidfd, std::move(on_failure));
  }

 private:
  const Endpoint endpoint_;
  const PagerOptions& options_;
  PagingCounters& counters_;
  const std::unique_ptr<ReceivedImage> image_;
  const std::unique_ptr<Session> session_;
  std::atomic<bool> is_copy_pinned_ = image_->IsStandby();
  std::mutex mutex_;
  std::jthread pinning_thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Pager>> Pager::Create(const PagerOptions& options) {
  FF_ASSIGN_OR_RETURN(std::unique_ptr<Transport> transport, Transport::Create(options.transport));
  return std::make_unique<Pager>(options, std::move(transport));
}

Pager::Pager(const PagerOptions& options, std::unique_ptr<Transport> transport)
    : options_(options),
      cache_(std::make_unique<PageCache>(0, counters_)),
      transport_(std::move(transport)) {
  ReserveMemory(0);
}

Pager::~Pager() = default;

absl::StatusOr<std::shared_ptr<Generation>> Pager::OpenGeneration(GenerationConfig config) {
  SessionConfig session_config{.secret = config.secret, .group = std::move(config.group)};
  if (config.snapshot != nullptr) {
    session_config.image = ImageIndex(std::move(config.layout)).GetShape();
    session_config.snapshot = config.snapshot;
    FF_ASSIGN_OR_RETURN(auto session, transport_->OpenSession(std::move(session_config)));
    return std::make_shared<SnapshotGeneration>(std::move(config.snapshot), std::move(session));
  }
  auto image = std::make_unique<ReceivedImage>(std::move(config.layout), config.owner_uid,
                                               IsServer(session_config.group, GetEndpoint()),
                                               *cache_, options_, counters_);
  session_config.image = image->GetIndex().GetShape();
  session_config.store = image.get();
  session_config.has_cached_pages = image->HasCachedPages();
  FF_ASSIGN_OR_RETURN(auto session, transport_->OpenSession(std::move(session_config)));
  return std::make_shared<ReceivingGeneration>(std::move(image), std::move(session), GetEndpoint(),
                                               options_, counters_);
}

uint64_t Pager::GetCachedBytes(uid_t owner_uid) const { return cache_->GetUserBytes(owner_uid); }

uint64_t Pager::GetStoredBytes() const { return cache_->GetTotalBytes(); }

void Pager::ReserveMemory(uint64_t total_bytes) {
  const uint64_t unreserved_bytes =
      options_.memory_limit_bytes - std::min(options_.memory_limit_bytes, total_bytes);
  cache_->SetLimit(std::min(options_.cache_limit_bytes, unreserved_bytes));
}

uint64_t Pager::EstimateMemory(uint64_t image_bytes, bool has_clone, bool is_standby) {
  constexpr uint64_t kBufferBytes = uint64_t{16} << 20;
  const uint64_t copy_count = (has_clone ? 1 : 0) + (is_standby ? 1 : 0);
  // The image's digests, cache index and page tables take about 1.6% of its size.
  return copy_count * image_bytes + image_bytes / 64 + kBufferBytes;
}

}  // namespace flockfork
