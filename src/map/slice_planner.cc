#include "map/slice_planner.h"

#include <future>
#include <optional>
#include <thread>

#include "map/input/mate_boundary.h"
#include "map/input/record_reader.h"

namespace flockfork {
namespace {

// Walks through one file, slice by slice.
class FileScanner {
 public:
  explicit FileScanner(const InputFile& file)
      : version_(file.GetVersion()),
        reader_(file.GetPath(), std::bind_front(&InputFile::ReadAt, &file)) {}

  // Returns the records from the current one up to the end of the file, or up to the first record
  // for which `is_boundary` is true.
  template <typename Predicate>
  absl::StatusOr<Slice> ScanSlice(Predicate is_boundary) {
    FF_ASSIGN_OR_RETURN(bool has_record, reader_.FindRecord());
    Slice slice{.file_version = version_,
                .start = reader_.GetLines().GetPosition(),
                .first_record_index = reader_.GetRecordIndex()};
    while (has_record && !is_boundary(reader_)) {
      FF_RETURN_IF_ERROR(reader_.ReadRecord(/*text=*/nullptr));
      FF_ASSIGN_OR_RETURN(has_record, reader_.FindRecord());
    }
    slice.record_count = reader_.GetRecordIndex() - slice.first_record_index;
    slice.end_decoded_offset = reader_.GetLines().GetDecodedOffset();
    slice.end_raw_offset = reader_.GetLines().GetRawEndOffset();
    return slice;
  }

  RecordReader& GetReader() { return reader_; }

 private:
  FileVersion version_;
  RecordReader reader_;
};

// Chooses the slice boundaries in the first file.
class BoundarySelector {
 public:
  // Without `record_count`, shares are measured in stored bytes.
  BoundarySelector(uint32_t slice_count, uint64_t file_bytes, std::optional<uint64_t> record_count)
      : slice_count_(slice_count), file_bytes_(file_bytes), record_count_(record_count) {}

  // Returns whether slice `slice_index` ends before the current record of `reader`. After false,
  // the caller must consume that record.
  bool IsBoundary(uint32_t slice_index, const RecordReader& reader) {
    if (mate_tracker_.IsBoundary(reader) && IsShareComplete(slice_index, reader)) return true;
    mate_tracker_.AddRecord(reader);
    return false;
  }

 private:
  bool IsShareComplete(uint32_t slice_index, const RecordReader& reader) const {
    if (slice_index + 1 == slice_count_) return false;
    const uint64_t position =
        record_count_.has_value() ? reader.GetRecordIndex() : reader.GetLines().EstimateRawOffset();
    return position * slice_count_ >= record_count_.value_or(file_bytes_) * (slice_index + 1);
  }

  uint32_t slice_count_;
  uint64_t file_bytes_;
  std::optional<uint64_t> record_count_;
  MateBoundaryTracker mate_tracker_;
};

absl::StatusOr<uint64_t> CountRecords(const InputFile& file) {
  FF_ASSIGN_OR_RETURN(const Slice slice,
                      FileScanner(file).ScanSlice([](const RecordReader&) { return false; }));
  return slice.record_count;
}

absl::Status MakeMissingMateError(const InputFile& longer_file, const InputFile& shorter_file,
                                  uint64_t shorter_record_count) {
  return absl::DataLossError(absl::StrFormat(
      "%s: record %d: the mate is missing, because %s ends after %d records", longer_file.GetPath(),
      shorter_record_count + 1, shorter_file.GetPath(), shorter_record_count));
}

// Returns the records of inputs[1] that are the mates of `slice`.
absl::StatusOr<Slice> ScanMateSlice(std::span<const InputFile> inputs, FileScanner& mate_scanner,
                                    const Slice& slice, bool is_last_slice) {
  const uint64_t end_index = slice.first_record_index + slice.record_count;
  FF_ASSIGN_OR_RETURN(Slice mate_slice, mate_scanner.ScanSlice([&](const RecordReader& reader) {
    return reader.GetRecordIndex() == end_index;
  }));
  RecordReader& reader = mate_scanner.GetReader();
  if (reader.GetRecordIndex() < end_index) {
    return MakeMissingMateError(inputs[0], inputs[1], reader.GetRecordIndex());
  }
  FF_ASSIGN_OR_RETURN(const bool has_record, reader.FindRecord());
  if (is_last_slice && has_record) return MakeMissingMateError(inputs[1], inputs[0], end_index);
  return mate_slice;
}

}  // namespace

absl::Status PlanSlices(std::span<const InputFile> inputs, uint32_t slice_count,
                        const SliceConsumer& publish, uint64_t max_counted_file_bytes) {
  const uint64_t file_bytes = inputs[0].GetVersion().size_bytes;
  std::optional<uint64_t> record_count;
  if (file_bytes <= max_counted_file_bytes) {
    FF_ASSIGN_OR_RETURN(record_count, CountRecords(inputs[0]));
  }
  BoundarySelector selector(slice_count, file_bytes, record_count);
  FileScanner scanner(inputs[0]);
  std::optional<FileScanner> mate_scanner;
  if (inputs.size() > 1) mate_scanner.emplace(inputs[1]);

  // The first file is scanned ahead on a second thread, so that both are decoded in parallel.
  std::vector<std::promise<absl::StatusOr<Slice>>> scanned_slices(slice_count);
  const std::jthread scan_thread([&](const std::stop_token& stop_token) {
    for (uint32_t index = 0; index < slice_count && !stop_token.stop_requested(); ++index) {
      const absl::StatusOr<Slice> slice =
          scanner.ScanSlice(std::bind_front(&BoundarySelector::IsBoundary, &selector, index));
      scanned_slices[index].set_value(slice);
      if (!slice.ok()) return;
    }
  });
  for (uint32_t slice_index = 0; slice_index < slice_count; ++slice_index) {
    std::vector<Slice> slices(inputs.size());
    FF_ASSIGN_OR_RETURN(slices[0], scanned_slices[slice_index].get_future().get());
    const bool is_last_slice = slice_index + 1 == slice_count;
    if (mate_scanner.has_value()) {
      FF_ASSIGN_OR_RETURN(slices[1],
                          ScanMateSlice(inputs, *mate_scanner, slices[0], is_last_slice));
    }
    publish(std::move(slices));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
