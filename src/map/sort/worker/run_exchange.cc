#include "map/sort/worker/run_exchange.h"

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "map/input/spool_file.h"
#include "map/shim/shim_thread.h"

namespace flockfork {
namespace {

constexpr int kPollIntervalMs = 10;
constexpr Duration kReceiveRetryInterval = 100ms;
constexpr size_t kMaxTimeoutFactor = 8;

}  // namespace

// The body of a request is an array of RunSlice, and that of a reply is a chunk.
struct RunExchange::MessageHeader {
  enum class Type : uint64_t { kRequest, kChunk, kFileIsLost };

  Type type = Type::kRequest;
  uint64_t fetch_id = 0;
  uint64_t file_id = 0;
  uint64_t total_bytes = 0;
  uint64_t offset = 0;
};

// The transfers of one range, one from each run file, into extents of one file. Thread-safe.
class RunExchange::Fetch {
 public:
  explicit Fetch(UniqueFd file) : range_{std::move(file)} {}

  void AddTransfer(uint64_t file_id) {
    const GuestMutexLock lock(&mutex_);
    extent_offsets_.try_emplace(file_id);
  }

  void WriteChunk(uint64_t file_id, uint64_t total_bytes, uint64_t offset, std::string_view chunk) {
    const GuestMutexLock lock(&mutex_);
    const auto transfer = extent_offsets_.find(file_id);
    if (transfer == extent_offsets_.end()) return;
    if (offset == 0) transfer->second = std::exchange(file_bytes_, file_bytes_ + total_bytes);
    write_status_.Update(CheckSpoolSpace(range_.file.Get(), chunk.size()));
    if (write_status_.ok()) {
      write_status_ = WriteFullyAt(range_.file.Get(), transfer->second + offset,
                                   std::as_bytes(std::span(chunk)));
    }
    if (offset + chunk.size() == total_bytes) extent_offsets_.erase(transfer);
    progress_time_ = Clock::now();
  }

  void FailTransfer(uint64_t file_id) {
    const GuestMutexLock lock(&mutex_);
    if (extent_offsets_.erase(file_id) > 0) range_.lost_file_ids.push_back(file_id);
  }

  // Returns the result, unless transfers are still making progress.
  std::optional<absl::StatusOr<FetchedRange>> PollResult(Duration timeout) {
    const GuestMutexLock lock(&mutex_);
    // If many transfers stall at once, the likely cause is this host's link or etcd.
    const size_t factor = std::min(extent_offsets_.size(), kMaxTimeoutFactor);
    if (Clock::now() < progress_time_ + timeout * static_cast<int>(factor)) return std::nullopt;
    for (const auto& [file_id, offset] : extent_offsets_) range_.lost_file_ids.push_back(file_id);
    extent_offsets_.clear();
    if (write_status_.ok()) return std::move(range_);
    return AddContext(write_status_, kCloneSpoolError);
  }

 private:
  GuestMutex mutex_;
  FetchedRange range_ ABSL_GUARDED_BY(mutex_);
  uint64_t file_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // Of the unfinished transfers, by the ID of their run file.
  std::map<uint64_t, uint64_t> extent_offsets_ ABSL_GUARDED_BY(mutex_);
  TimePoint progress_time_ ABSL_GUARDED_BY(mutex_) = Clock::now();
  absl::Status write_status_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<RunExchange*> RunExchange::GetInstance(ff_cluster* cluster) {
  static const auto instance = [cluster]() -> absl::StatusOr<RunExchange*> {
    const int64_t min_free_bytes = ff_get_min_free_disk_bytes(cluster);
    if (min_free_bytes < 0) return absl::UnavailableError(ff_get_last_error());
    SetMinFreeDiskBytes(min_free_bytes);
    SetDiskFileSource([cluster] { return ff_open_scratch_file(cluster); });
    FF_ASSIGN_OR_RETURN(RunFile run_file, RunFile::Create(min_free_bytes));
    auto* const exchange = new RunExchange(cluster, std::move(run_file));
    StartShimThread([exchange] { exchange->ReceiveMessages(); });
    return exchange;
  }();
  return instance;
}

absl::StatusOr<RunExchange::FetchedRange> RunExchange::FetchRange(const RangeRequest& request,
                                                                  uint64_t task_id) {
  {
    const GuestMutexLock lock(&mutex_);
    const std::set<uint64_t>& file_ids = lost_file_ids_by_round_[request.round_index];
    if (!file_ids.empty()) return FetchedRange{.lost_file_ids = {file_ids.begin(), file_ids.end()}};
  }
  FF_ASSIGN_OR_RETURN(FetchedRange range, FetchSlices(request, task_id));
  const GuestMutexLock lock(&mutex_);
  lost_file_ids_by_round_[request.round_index].insert(range.lost_file_ids.begin(),
                                                      range.lost_file_ids.end());
  return range;
}

absl::StatusOr<RunExchange::FetchedRange> RunExchange::FetchSlices(const RangeRequest& request,
                                                                   uint64_t task_id) {
  FF_ASSIGN_OR_RETURN(UniqueFd file, CreateSpoolFile());
  const auto fetch = std::make_shared<Fetch>(std::move(file));
  // Random, since a restarted clone can receive the replies for its earlier attempt.
  const auto fetch_id = GenerateRandom<uint64_t>();
  SetFetch(fetch_id, fetch);
  const absl::Cleanup remove_fetch = [&] { SetFetch(fetch_id, nullptr); };

  std::map<uint64_t, std::vector<RunSlice>> slices_by_file;
  for (const auto& slice : request.slices) slices_by_file[slice.location.file_id].push_back(slice);
  for (auto& entry : slices_by_file) {
    fetch->AddTransfer(entry.first);
    // Each send has a thread, because ff_send_message blocks for as long as its destination hangs.
    StartShimThread([this, fetch, fetch_id, slices = std::move(entry.second)] {
      RequestSlices(*fetch, fetch_id, slices);
    });
  }
  while (ff_wait_task_redundant(cluster_, task_id, kPollIntervalMs) == -ETIMEDOUT) {
    auto result = fetch->PollResult(std::chrono::milliseconds(request.timeout_ms));
    if (result.has_value()) return *std::move(result);
  }
  return absl::CancelledError();
}

void RunExchange::RequestSlices(Fetch& fetch, uint64_t fetch_id,
                                const std::vector<RunSlice>& slices) {
  const uint64_t file_id = slices[0].location.file_id;
  const auto write_chunk = [&](uint64_t total_bytes, uint64_t offset, std::string_view chunk) {
    fetch.WriteChunk(file_id, total_bytes, offset, chunk);
    return absl::OkStatus();
  };
  const MessageHeader header{.fetch_id = fetch_id, .file_id = file_id};
  const absl::Status status = file_id == run_file_.GetFileId()
                                  ? run_file_.ReadSlices(slices, write_chunk)
                                  : SendMessage(slices[0].clone_id, header, ViewBytes(slices));
  if (!status.ok()) fetch.FailTransfer(file_id);
}

void RunExchange::ReceiveMessages() {
  std::vector<char> buffer(sizeof(MessageHeader) + RunFile::kMaxChunkBytes);
  while (true) {
    uint32_t clone_id = 0;
    // A superseded attempt's message is harmless: runs never change, and all IDs are random.
    const ssize_t size = ff_receive_unfenced_message(cluster_, &clone_id, buffer.data(),
                                                     buffer.size(), /*timeout_ms=*/-1);
    if (size >= 0) {
      HandleMessage(clone_id, std::string_view(buffer.data(), size));
    } else if (size == -EMSGSIZE) {
      buffer.resize(2 * buffer.size());
    } else {  // If the error persists, the runs are reported lost and computed again.
      std::this_thread::sleep_for(kReceiveRetryInterval);
    }
  }
}

void RunExchange::HandleMessage(uint32_t clone_id, std::string_view message) {
  const auto header = TakeValue<MessageHeader>(message);
  if (header.type == MessageHeader::Type::kRequest) {
    std::vector<RunSlice> slices;
    CopyBytes(message, slices);
    StartShimThread([=, this] { ServeSlices(clone_id, header, slices); });
    return;
  }
  const std::shared_ptr<Fetch> fetch = FindFetch(header.fetch_id);
  if (fetch == nullptr) return;
  if (header.type == MessageHeader::Type::kChunk) {
    fetch->WriteChunk(header.file_id, header.total_bytes, header.offset, message);
  } else {
    fetch->FailTransfer(header.file_id);
  }
}

void RunExchange::ServeSlices(uint32_t clone_id, MessageHeader header,
                              const std::vector<RunSlice>& slices) {
  const auto send_chunk = [&](uint64_t total_bytes, uint64_t offset, std::string_view chunk) {
    return SendMessage(
        clone_id,
        {MessageHeader::Type::kChunk, header.fetch_id, header.file_id, total_bytes, offset}, chunk);
  };
  // Another file ID is that of an earlier attempt of this clone.
  const bool has_file = header.file_id == run_file_.GetFileId();
  if (has_file && run_file_.ReadSlices(slices, send_chunk).ok()) return;
  header.type = MessageHeader::Type::kFileIsLost;
  SendMessage(clone_id, header, {}).IgnoreError();  // Fails only if the requester has ended.
}

absl::Status RunExchange::SendMessage(uint32_t clone_id, const MessageHeader& header,
                                      std::string_view body) {
  std::string message(ViewBytes(header));
  message += body;
  const int error = ff_send_message(cluster_, clone_id, message.data(), message.size());
  return error == 0 ? absl::OkStatus() : absl::UnknownError(ff_get_last_error());
}

std::shared_ptr<RunExchange::Fetch> RunExchange::FindFetch(uint64_t fetch_id) {
  const GuestMutexLock lock(&mutex_);
  const auto entry = fetches_.find(fetch_id);
  return entry == fetches_.end() ? nullptr : entry->second;
}

void RunExchange::SetFetch(uint64_t fetch_id, std::shared_ptr<Fetch> fetch) {
  const GuestMutexLock lock(&mutex_);
  fetches_.erase(fetch_id);
  if (fetch != nullptr) fetches_.emplace(fetch_id, std::move(fetch));
}

}  // namespace flockfork
