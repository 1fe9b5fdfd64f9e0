// The main job's workload: minimap2 on simulated reads.
#include <zlib.h>

#include <cstdio>

#include "base/machine.h"
#include "slice_aligner.h"
#include "workload.h"

namespace flockfork::bench {
namespace {

// The CRC-32 of the serialized index: the sequence and every entry of every hash table.
uint64_t ComputeIndexChecksum(const mm_idx_t& index) {
  uLong checksum = 0;
  const auto update_checksum = [](void* context, const char* data, size_t size) {
    uLong& value = *static_cast<uLong*>(context);
    value = crc32_z(value, reinterpret_cast<const Bytef*>(data), size);
    return static_cast<ssize_t>(size);
  };
  FILE* stream = fopencookie(&checksum, "w", {.write = update_checksum});
  mm_idx_dump(stream, &index);
  std::fclose(stream);
  return checksum;
}

class AlignWorkload : public Workload {
 public:
  explicit AlignWorkload(const WorkloadOptions& options)
      : slice_read_count_(options.slice_read_count),
        reference_(CheckValue(align::ReferenceIndex::Load(options.reference_path,
                                                          static_cast<int>(GetUsableCoreCount())))),
        reads_(CheckValue(align::SimulateReads(reference_, UINT64_MAX, options.seed))),
        aligner_{reference_, reads_, options.thread_count} {}

  uint64_t GetIndexBytes() const override { return index_bytes_; }
  std::vector<PageSpan> GetIndexBlocks() const override { return index_blocks_; }
  bool DoesSliceTouchWholeIndex() const override { return true; }
  void PrepareFork(int /*fork_index*/) override {}

  Json RunSlice(ff_cluster* cluster) override {
    const align::AlignmentTotals totals = AlignSlice(ff_get_member_id(cluster));
    return {{"digest", totals.digest}, {"correct_read_count", totals.correct_count}};
  }

  Json DescribeIndex() const override {
    return {{"index_checksum", ComputeIndexChecksum(reference_.GetIndex())}};
  }

  // Every clone's whole index is compared. Aligning every slice again would take N times as long
  // as the job, so only the first is.
  void VerifyReports(const Json& reports) const override {
    const uint64_t expected_checksum = ComputeIndexChecksum(reference_.GetIndex());
    for (const Json& report : reports) {
      if (report["index_checksum"] != expected_checksum) {
        ExitWithError("the index differs from the parent's in clone " + report["clone_id"].dump());
      }
    }
    if (reports[0]["digest"] != AlignSlice(/*clone_id=*/1).digest) {
      ExitWithError("the alignments of clone 1 differ from the parent's");
    }
  }

 private:
  align::AlignmentTotals AlignSlice(uint64_t clone_id) const {
    return aligner_.AlignSlice({(clone_id - 1) * slice_read_count_, clone_id * slice_read_count_})
        .totals;
  }

  uint64_t slice_read_count_;
  uint64_t initial_bytes_ = ReadMemoryStatistic("Anonymous");
  align::ReferenceIndex reference_;
  uint64_t index_bytes_ = ReadMemoryStatistic("Anonymous") - initial_bytes_;
  std::vector<PageSpan> index_blocks_ = FindResidentBlocks();
  align::ReadSource reads_;
  align::SliceAligner aligner_;
};

}  // namespace

std::unique_ptr<Workload> CreateAlignWorkload(const WorkloadOptions& options) {
  return std::make_unique<AlignWorkload>(options);
}

}  // namespace flockfork::bench
