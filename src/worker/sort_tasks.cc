#include "worker/sort_tasks.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include "base/machine.h"
#include "base/spool_file.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/duplicates/duplicate_finder.h"
#include "genomics/duplicates/duplicate_list.h"
#include "job_output/range_planner.h"
#include "job_output/stored_bytes.h"
#include "worker/cram_tasks.h"
#include "worker/job_settings.h"
#include "worker/output_tasks.h"

namespace flockfork {
namespace {

struct ExtentList {
  void AddExtent(const std::string& host, uint64_t file_id, uint64_t offset, uint64_t size_bytes) {
    proto::JobFileExtent& extent = extents.emplace_back();
    extent.mutable_file()->set_host(host);
    extent.mutable_file()->set_file_id(file_id);
    extent.set_offset(offset);
    extent.set_size_bytes(size_bytes);
    total_bytes += size_bytes;
  }

  std::vector<proto::JobFileExtent> extents;
  size_t total_bytes = 0;
};

absl::Status ReportCorruptFile(uint64_t file_id, const JobFileReadOptions& options) {
  options.losses->missing_file_ids.insert(file_id);
  return absl::DataLossError(absl::StrFormat("the job's file %016x is corrupt", file_id));
}

// Sets the extent of `slice` to the frames of those `blocks` of `run` that overlap its keys.
void LocateSlice(const proto::SortedRun& run, std::span<const RunBlock> blocks, RunSlice& slice) {
  const auto begin = std::ranges::lower_bound(blocks, slice.begin_key, {}, &RunBlock::last_key);
  const auto end = std::ranges::lower_bound(blocks, slice.end_key, {}, &RunBlock::first_key);
  if (slice.begin_key == slice.end_key || begin >= end) return;
  slice.offset = run.offset() + blocks.size_bytes() + begin->begin_offset;
  slice.frame_bytes = std::prev(end)->end_offset - begin->begin_offset;
}

// Returns the slices of the range that have frames, and adds those to `frames`.
absl::StatusOr<std::vector<RunSlice>> ReadSlices(const proto::MergeRequest& request,
                                                 const JobFileClient& client,
                                                 const JobFileReadOptions& options,
                                                 ExtentList& frames) {
  ExtentList rows;
  for (const proto::MergeRequest::SliceTable& table : request.tables()) {
    const uint64_t row_bytes = table.run_count() * sizeof(RunSlice) + sizeof(uint64_t);
    rows.AddExtent(table.file().host(), table.file().file_id(), request.range_index() * row_bytes,
                   row_bytes);
  }
  std::string content(rows.total_bytes, '\0');
  FF_RETURN_IF_ERROR(client.ReadExtents(rows.extents, content, options));
  std::vector<RunSlice> slices;
  std::string_view unread_bytes = content;
  for (const proto::MergeRequest::SliceTable& table : request.tables()) {
    std::string_view row = TakePrefix(unread_bytes, table.run_count() * sizeof(RunSlice));
    if (TakeValue<uint64_t>(unread_bytes) != ComputeDigest(row)) {
      return ReportCorruptFile(table.file().file_id(), options);
    }
    while (!row.empty()) {
      auto slice = TakeValue<RunSlice>(row);
      if (slice.frame_bytes == 0) continue;
      if (table.has_duplicate_lists()) slice.rank = kDuplicateListRank;
      slices.push_back(slice);
      frames.AddExtent(table.run_host(), slice.file_id, slice.offset, slice.frame_bytes);
    }
  }
  return slices;
}

// Returns the input of RangeMerger.
absl::StatusOr<UniqueFd> FetchRange(const proto::MergeRequest& request, const JobFileClient& client,
                                    const JobFileReadOptions& options) {
  ExtentList frames;
  FF_ASSIGN_OR_RETURN(const std::vector<RunSlice> slices,
                      ReadSlices(request, client, options, frames));
  std::string prefix(ViewBytes(uint64_t{slices.size()}));
  prefix += ViewBytes(slices);
  const size_t file_bytes = prefix.size() + frames.total_bytes;
  UniqueFd file(memfd_create("range-slices", MFD_CLOEXEC));
  void* const mapping = ftruncate(file.Get(), static_cast<off_t>(file_bytes)) == 0
                            ? mmap(nullptr, file_bytes, PROT_READ | PROT_WRITE,
                                   MAP_SHARED | MAP_POPULATE, file.Get(), 0)
                            : MAP_FAILED;
  if (mapping == MAP_FAILED) return MakeErrnoError("cannot map a range of %d bytes", file_bytes);
  const absl::Cleanup unmap_file = [&] { munmap(mapping, file_bytes); };
  const std::span content(static_cast<char*>(mapping), file_bytes);
  prefix.copy(content.data(), prefix.size());
  FF_RETURN_IF_ERROR(client.ReadExtents(frames.extents, content.subspan(prefix.size()), options));
  return file;
}

absl::StatusOr<JobFile> CreateSortFile(const JobFileClient& client) {
  absl::StatusOr<JobFile> file = client.CreateFile();
  FF_RETURN_IF_ERROR(CheckSortFile(file.status()));
  SetMinFreeDiskBytes(file->min_free_disk_bytes);
  return file;
}

// Calls `visit` with each slice of the range and its frames. That returns false if they are
// corrupt.
absl::Status VisitSlices(const proto::MergeRequest& request, const JobFileClient& client,
                         const JobFileReadOptions& options,
                         const std::function<bool(const RunSlice&, std::string_view)>& visit) {
  constexpr size_t kBatchBytes = 32 << 20;
  ExtentList frames;
  FF_ASSIGN_OR_RETURN(const std::vector<RunSlice> slices,
                      ReadSlices(request, client, options, frames));
  std::string batch;
  for (size_t index = 0; index < slices.size();) {
    size_t end_index = index;
    size_t batch_bytes = 0;
    while (end_index < slices.size() && batch_bytes < kBatchBytes) {
      batch_bytes += slices[end_index++].frame_bytes;
    }
    batch.resize(batch_bytes);
    FF_RETURN_IF_ERROR(client.ReadExtents(
        std::span(frames.extents).subspan(index, end_index - index), batch, options));
    for (std::string_view bytes = batch; index < end_index; ++index) {
      if (!visit(slices[index], TakePrefix(bytes, slices[index].frame_bytes))) {
        return ReportCorruptFile(slices[index].file_id, options);
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::TaskSummary> DecideDuplicates(const proto::MergeRequest& request,
                                                    const JobFileClient& client,
                                                    const JobFileReadOptions& options) {
  const std::vector<Splitter> splitters = ParseSplitters(request.decision());
  std::vector<DuplicateListEntry> entries;
  DuplicateFinder finder([&](TemplateId template_id, std::span<const SortKey> record_keys) {
    for (const SortKey key : record_keys) {
      const DuplicateListEntry entry{FindRange(splitters, {key, template_id >> 32}), template_id};
      if (entries.empty() || entries.back() != entry) entries.push_back(entry);
    }
  });
  FF_RETURN_IF_ERROR(
      VisitSlices(request, client, options, std::bind_front(&DuplicateFinder::AddSlice, &finder)));
  proto::TaskSummary summary;
  *summary.mutable_duplicate_counts() = finder.FinishSets(request.decision().optical_distance());
  if (entries.empty()) return summary;
  std::ranges::sort(entries);
  RunBuilder encoder(kDuplicateListOptions, *summary.mutable_duplicate_list());
  for (const DuplicateListEntry& entry : entries) {
    encoder.AddEntry(entry.range_index, ViewBytes(entry));
  }
  FF_ASSIGN_OR_RETURN(const JobFile file, CreateSortFile(client));
  uint64_t file_bytes = 0;
  FF_RETURN_IF_ERROR(encoder.WriteRun(file.fd.Get(), file_bytes));
  *summary.mutable_file() = file.name;
  return summary;
}

}  // namespace

absl::StatusOr<proto::TaskSummary> BuildSliceTable(const proto::PartitionRequest& request,
                                                   const JobFileClient& client,
                                                   const JobFileReadOptions& options) {
  ExtentList block_tables;
  for (const proto::PartitionRequest::Task& task : request.tasks()) {
    for (const proto::SortedRun& run : task.runs()) {
      block_tables.AddExtent(request.host(), task.file_id(), run.offset(),
                             run.block_count() * sizeof(RunBlock));
    }
  }
  std::vector<RunBlock> blocks(block_tables.total_bytes / sizeof(RunBlock));
  FF_RETURN_IF_ERROR(client.ReadExtents(
      block_tables.extents, {reinterpret_cast<char*>(blocks.data()), block_tables.total_bytes},
      options));
  absl::Status status;
  for (auto block = blocks.begin(); const proto::JobFileExtent& extent : block_tables.extents) {
    for (size_t count = extent.size_bytes() / sizeof(RunBlock); count > 0; --count, ++block) {
      if (block->checksum == block->ComputeChecksum()) continue;
      status = ReportCorruptFile(extent.file().file_id(), options);
    }
  }
  FF_RETURN_IF_ERROR(status);

  FF_ASSIGN_OR_RETURN(const JobFile file, CreateSortFile(client));
  const std::vector<Splitter> splitters = ParseSplitters(request);
  for (size_t range_index = 0; range_index + 1 < splitters.size(); ++range_index) {
    std::string row;
    std::span<const RunBlock> later_blocks = blocks;
    for (const proto::PartitionRequest::Task& task : request.tasks()) {
      for (uint64_t rank = task.task_index() << 32; const proto::SortedRun& run : task.runs()) {
        RunSlice slice{.rank = rank++,
                       .begin_key = splitters[range_index].GetKeyBound(task.task_index()),
                       .end_key = splitters[range_index + 1].GetKeyBound(task.task_index()),
                       .file_id = task.file_id()};
        LocateSlice(run, later_blocks.first(run.block_count()), slice);
        later_blocks = later_blocks.subspan(run.block_count());
        row += ViewBytes(slice);
      }
    }
    row += ViewBytes(ComputeDigest(row));
    FF_RETURN_IF_ERROR(CheckSortFile(WriteToSpoolFile(file.fd.Get(), row)));
  }
  proto::TaskSummary summary;
  *summary.mutable_file() = file.name;
  summary.set_core_count(GetUsableCoreCount());
  return summary;
}

absl::StatusOr<proto::TaskSummary> MergeRange(const proto::MergeRequest& request,
                                              const proto::JobSettings& job,
                                              const StorageAccess& access,
                                              const JobFileReadOptions& options) {
  const JobFileClient& client = *access.job_files;
  if (request.has_decision()) return DecideDuplicates(request, client, options);
  FF_ASSIGN_OR_RETURN(UniqueFd slices, FetchRange(request, client, options));
  EncodingRequest encoding;
  encoding.set_format(job.has_sam_header() ? EncodingRequest::TEXT : EncodingRequest::BAM);
  if (job.has_sam_header()) {
    FF_ASSIGN_OR_RETURN(*encoding.mutable_sam_header(), LoadSetting(job.sam_header(), access));
  }
  encoding.set_sort_step(EncodingRequest::MERGE);
  encoding.set_counts_flags(true);
  encoding.set_precedes_conversion(job.has_cram());
  proto::EncodingSummary encoded;
  FF_ASSIGN_OR_RETURN(UniqueFd records, RunEncoderToFile(encoding, std::move(slices), &encoded));
  const proto::RangeSummary& range = encoded.range();
  absl::Status status;
  for (const uint64_t file_id : range.lost_file_ids()) status = ReportCorruptFile(file_id, options);
  FF_RETURN_IF_ERROR(status);
  proto::TaskSummary summary;
  std::string bytes;
  std::string index_entries = range.index_entries();
  if (job.has_cram()) {
    FF_ASSIGN_OR_RETURN(CramPart part, ConvertRangeToCram(job.cram(), std::move(records),
                                                          encoded.cram_input(), access));
    bytes = std::move(part.containers);
    index_entries = std::move(part.index_entries);
  } else {
    FF_ASSIGN_OR_RETURN(bytes, ReadEncoderOutput(encoding, records));
  }
  *summary.mutable_output() = EncodeBytes(bytes, /*should_compress=*/job.has_sam_header());
  *summary.mutable_details() = EncodeBytes(index_entries, /*should_compress=*/true);
  *summary.mutable_flag_counts() = encoded.flag_counts();
  summary.set_range_checksum(range.checksum());
  if (range.has_duplicate_counts()) *summary.mutable_duplicate_counts() = range.duplicate_counts();
  StoreLargeFields(summary, client);
  return summary;
}

}  // namespace flockfork
