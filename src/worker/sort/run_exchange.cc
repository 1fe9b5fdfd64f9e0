#include "worker/sort/run_exchange.h"

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <thread>

#include "base/random.h"
#include "base/spool_file.h"
#include "base/time.h"
#include "protocol/map/message_trailer.h"

namespace flockfork {
namespace {

constexpr int kPollIntervalMs = 10;
constexpr Duration kReceiveRetryInterval = 100ms;

std::vector<RunSlice> ListSlices(const proto::RunTransfer& request) {
  std::vector<RunSlice> slices;
  for (const proto::RangeRequest::Slice& slice : request.slices()) {
    const RunLocation location{slice.file_id(), slice.offset(), slice.block_count()};
    slices.push_back({slice.run_index(), location, slice.begin_key(), slice.end_key()});
  }
  return slices;
}

}  // namespace

absl::StatusOr<RunExchange*> RunExchange::GetInstance(ff_cluster* cluster) {
  static const auto instance = [cluster]() -> absl::StatusOr<RunExchange*> {
    const int64_t min_free_bytes = ff_get_min_free_disk_bytes(cluster);
    if (min_free_bytes < 0) return absl::UnavailableError(ff_get_last_error());
    SetMinFreeDiskBytes(min_free_bytes);
    SetDiskFileSource([cluster] { return ff_open_scratch_file(cluster); });
    FF_ASSIGN_OR_RETURN(RunFile run_file, RunFile::Create(min_free_bytes));
    auto* const exchange = new RunExchange(cluster, std::move(run_file));
    std::thread([exchange] { exchange->ReceiveMessages(); }).detach();
    return exchange;
  }();
  return instance;
}

absl::StatusOr<FetchedRange> RunExchange::FetchRange(const proto::RangeRequest& request,
                                                     uint64_t task_id) {
  {
    const absl::MutexLock lock(&mutex_);
    const std::set<uint64_t>& file_ids = lost_file_ids_by_round_[request.round_index()];
    if (!file_ids.empty()) return FetchedRange{.lost_file_ids = {file_ids.begin(), file_ids.end()}};
  }
  FF_ASSIGN_OR_RETURN(FetchedRange range, FetchSlices(request, task_id));
  const absl::MutexLock lock(&mutex_);
  lost_file_ids_by_round_[request.round_index()].insert(range.lost_file_ids.begin(),
                                                        range.lost_file_ids.end());
  return range;
}

absl::StatusOr<FetchedRange> RunExchange::FetchSlices(const proto::RangeRequest& request,
                                                      uint64_t task_id) {
  FF_ASSIGN_OR_RETURN(UniqueFd file, CreateSpoolFile());
  const auto fetch = std::make_shared<RangeFetch>(std::move(file));
  // Random, since a restarted clone can receive the replies for its earlier attempt.
  const auto fetch_id = GenerateRandom<uint64_t>();
  SetFetch(fetch_id, fetch);
  const absl::Cleanup remove_fetch = [&] { SetFetch(fetch_id, nullptr); };

  std::map<uint64_t, proto::RunTransfer> headers_by_file;
  for (const auto& slice : request.slices()) *headers_by_file[slice.file_id()].add_slices() = slice;
  for (auto& entry : headers_by_file) {
    fetch->AddTransfer(entry.first);
    proto::RunTransfer& header = entry.second;
    header.set_fetch_id(fetch_id);
    header.set_file_id(entry.first);
    if (header.file_id() == GetRunFileId()) {
      std::thread([=, this] {
        if (!CopyOwnSlices(*fetch, ListSlices(header)).ok()) fetch->FailTransfer(header.file_id());
      }).detach();
      continue;
    }
    send_scheduler_.AddTransfer(header.slices(0).clone_id(), /*is_urgent=*/true, [this, header] {
      const std::shared_ptr<RangeFetch> current_fetch = FindFetch(header.fetch_id());
      if (current_fetch && !SendMessage(header.slices(0).clone_id(), header, {}).ok())
        current_fetch->FailTransfer(header.file_id());
      return false;
    });
  }
  while (ff_wait_task_redundant(cluster_, task_id, kPollIntervalMs) == -ETIMEDOUT) {
    auto result = fetch->PollResult(std::chrono::milliseconds(request.timeout_ms()));
    if (result.has_value()) return *std::move(result);
  }
  return absl::CancelledError();
}

absl::Status RunExchange::CopyOwnSlices(RangeFetch& fetch,
                                        const std::vector<RunSlice>& slices) const {
  for (SliceReader reader(run_file_, slices);;) {
    FF_ASSIGN_OR_RETURN(const SliceReader::Chunk chunk, reader.ReadChunk());
    fetch.WriteChunk(GetRunFileId(), chunk.total_bytes, chunk.offset, chunk.bytes);
    if (chunk.IsLast()) return absl::OkStatus();
  }
}

void RunExchange::ReceiveMessages() {
  std::vector<char> buffer(2 * RunFile::kMaxChunkBytes);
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
  proto::RunTransfer header;
  if (!TakeTrailer(message, header).ok()) return;  // Its transfer times out.
  if (header.type() == proto::RunTransfer::REQUEST) {
    std::vector<RunSlice> slices = ListSlices(header);
    header.clear_slices();
    send_scheduler_.AddTransfer(clone_id, /*is_urgent=*/false,
                                std::bind_front(&RunExchange::SendChunk, this, clone_id, header,
                                                SliceReader(run_file_, std::move(slices))));
    return;
  }
  const std::shared_ptr<RangeFetch> fetch = FindFetch(header.fetch_id());
  if (fetch == nullptr) return;
  if (header.type() == proto::RunTransfer::CHUNK) {
    fetch->WriteChunk(header.file_id(), header.total_bytes(), header.offset(), message);
  } else {
    fetch->FailTransfer(header.file_id());
  }
}

bool RunExchange::SendChunk(uint32_t clone_id, proto::RunTransfer& header, SliceReader& reader) {
  // Another file ID is that of an earlier attempt of this clone.
  if (header.file_id() == GetRunFileId()) {
    if (const absl::StatusOr<SliceReader::Chunk> chunk = reader.ReadChunk(); chunk.ok()) {
      header.set_type(proto::RunTransfer::CHUNK);
      header.set_total_bytes(chunk->total_bytes);
      header.set_offset(chunk->offset);
      if (SendMessage(clone_id, header, chunk->bytes).ok()) return !chunk->IsLast();
    }
  }
  header.set_type(proto::RunTransfer::FILE_IS_LOST);
  SendMessage(clone_id, header, {}).IgnoreError();  // Fails only if the requester has ended.
  return false;
}

absl::Status RunExchange::SendMessage(uint32_t clone_id, const proto::RunTransfer& header,
                                      std::string_view body) {
  const std::string message =
      absl::StrCat(absl::string_view(body.data(), body.size()), SerializeTrailer(header));
  const int error = ff_send_message(cluster_, clone_id, message.data(), message.size());
  return error == 0 ? absl::OkStatus() : absl::UnknownError(ff_get_last_error());
}

std::shared_ptr<RangeFetch> RunExchange::FindFetch(uint64_t fetch_id) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = fetches_.find(fetch_id);
  return entry == fetches_.end() ? nullptr : entry->second;
}

void RunExchange::SetFetch(uint64_t fetch_id, std::shared_ptr<RangeFetch> fetch) {
  const absl::MutexLock lock(&mutex_);
  fetches_.erase(fetch_id);
  if (fetch != nullptr) fetches_.emplace(fetch_id, std::move(fetch));
}

}  // namespace flockfork
