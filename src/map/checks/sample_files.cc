#include "map/checks/sample_files.h"

#include <absl/strings/escaping.h>

#include <cstring>

#include "genomics/alignments/output_decoder.h"
#include "genomics/mergers/merged_files.h"

namespace flockfork {
namespace {

using PlannedFile = proto::MergePlan::File;

// Returns a line for each of the uncompressed `records`: its name and, unless `has_only_names`,
// its bytes.
std::string FormatBamRecords(absl::string_view records, bool has_only_names) {
  constexpr size_t kNameOffset = 36;
  std::string text;
  while (records.size() > kNameOffset) {
    uint32_t block_bytes = 0;
    std::memcpy(&block_bytes, records.data(), sizeof block_bytes);
    const absl::string_view name =
        records.substr(kNameOffset, records.find('\0', kNameOffset) - kNameOffset);
    const absl::string_view record = records.substr(0, sizeof block_bytes + block_bytes);
    absl::StrAppend(&text, name, "\t", has_only_names ? "" : absl::BytesToHexString(record), "\n");
    records.remove_prefix(record.size());
  }
  return text;
}

absl::StatusOr<std::string> MergeFile(const proto::MergePlan& plan, const PlannedFile& planned_file,
                                      std::span<const SampleOutput> outputs) {
  const std::filesystem::path name = std::filesystem::path(planned_file.path()).filename();
  const bool is_bam = planned_file.format() == PlannedFile::BAM;
  std::unique_ptr<FileMerger> merger;
  std::string merged_content;
  for (const SampleOutput& output : outputs) {
    for (const TaskFile& file : output.files) {
      if (std::filesystem::path(file.path).filename() != name) continue;
      FF_ASSIGN_OR_RETURN(std::string content, DecompressFile(file));
      if (merger == nullptr) {
        merger = CreateMerger(planned_file.format(), plan);
        // After its first content, the merger returns only records.
        if (is_bam) FF_RETURN_IF_ERROR(merger->AddContent(content).status());
      }
      FF_ASSIGN_OR_RETURN(content, merger->AddContent(std::move(content)));
      merged_content += content;
    }
  }
  if (merger == nullptr) return "";
  FF_ASSIGN_OR_RETURN(const std::string trailer, merger->FinishFile());
  merged_content += trailer;
  if (!is_bam) return merged_content;
  // STAR selects a read's primary transcript at random.
  return FormatBamRecords(DecompressOutput(merged_content),
                          /*has_only_names=*/name.native().ends_with("toTranscriptome.out.bam"));
}

}  // namespace

absl::StatusOr<std::string> MergeSampleFiles(const proto::MergePlan& plan,
                                             std::span<const SampleOutput> outputs) {
  std::string text;
  for (const PlannedFile& file : plan.files()) {
    if (file.format() == PlannedFile::STAR_LOG) continue;  // It has times and rounded means.
    FF_ASSIGN_OR_RETURN(const std::string file_text, MergeFile(plan, file, outputs));
    absl::StrAppend(&text, "\n", file_text);
  }
  return text;
}

}  // namespace flockfork
