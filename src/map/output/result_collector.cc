#include "map/output/result_collector.h"

#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <future>

#include "base/machine.h"
#include "base/parallel.h"
#include "map/output/result_prefetcher.h"

namespace flockfork {
namespace {

// Together they decode more than one pipe or disk accepts.
constexpr uint32_t kMaxThreadCount = 4;

// Decodes chunks on several threads. Each thread also writes its chunk, once the previous one is
// written, so that the text is still in its core's cache.
class ResultCollector {
 public:
  ResultCollector(const AdminClient& client, const std::string& fork_id, JobState& state,
                  OutputMerger& merger)
      : state_(state), merger_(merger), prefetcher_(client, fork_id, state) {}

  // The work of one thread. Returns after the last chunk, or with an error of any thread.
  absl::Status MergeChunks(const BufferAllocator& allocate_buffer) {
    ChunkDecoder decoder;
    while (true) {
      absl::ReleasableMutexLock lock(&mutex_);
      FF_RETURN_IF_ERROR(read_status_);
      const absl::StatusOr<std::optional<OutputChunk>> next_chunk = prefetcher_.ReadChunk();
      read_status_ = next_chunk.status();
      if (!next_chunk.ok() || !next_chunk->has_value()) return read_status_;
      std::promise<absl::Status> merge;
      std::future<absl::Status> previous_merge = std::exchange(last_merge_, merge.get_future());
      lock.Release();

      const OutputChunk& chunk = **next_chunk;
      const auto bytes = decoder.Decode({chunk.data, chunk.is_compressed}, allocate_buffer);
      absl::Status status = previous_merge.valid() ? previous_merge.get() : absl::OkStatus();
      if (status.ok()) status = bytes.ok() ? MergeChunk(chunk, *bytes) : bytes.status();
      merge.set_value(status);
      FF_RETURN_IF_ERROR(status);
    }
  }

 private:
  absl::Status MergeChunk(const OutputChunk& chunk, std::span<const std::byte> bytes) {
    if (chunk.starts_slice) merger_.BeginSlice();
    FF_RETURN_IF_ERROR(
        merger_.AppendSliceOutput({reinterpret_cast<const char*>(bytes.data()), bytes.size()}));
    if (chunk.ends_slice) FF_RETURN_IF_ERROR(merger_.EndSlice());
    state_.RecordMergedBytes(chunk.clone_id, bytes.size());
    return absl::OkStatus();
  }

  JobState& state_;
  OutputMerger& merger_;
  absl::Mutex mutex_;
  ResultPrefetcher prefetcher_ ABSL_GUARDED_BY(mutex_);
  absl::Status read_status_ ABSL_GUARDED_BY(mutex_);
  std::future<absl::Status> last_merge_
      ABSL_GUARDED_BY(mutex_);  // Of the chunk that was read last.
};

}  // namespace

absl::Status MergeResults(const AdminClient& client, const std::string& fork_id, JobState& state,
                          OutputMerger& merger, OutputFile& output) {
  std::vector<BufferAllocator> allocators(std::min(GetUsableCoreCount(), kMaxThreadCount));
  std::ranges::generate(allocators, std::bind_front(&OutputFile::CreateBufferAllocator, &output));
  ResultCollector collector(client, fork_id, state, merger);
  RunInParallel(allocators.size(), allocators.size(),
                [&](size_t index) { state.RecordError(collector.MergeChunks(allocators[index])); });
  return state.ReadProgress([](const JobProgress& progress) { return progress.error; });
}

}  // namespace flockfork
