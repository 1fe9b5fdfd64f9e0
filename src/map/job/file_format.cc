#include "map/job/file_format.h"

#include <absl/strings/ascii.h>

#include <filesystem>
#include <map>

#include "output/output_format.h"
#include "storage/destination.h"

namespace flockfork {
namespace {

std::optional<FileFormat> FindNamedFormat(const std::filesystem::path& path) {
  const std::map<std::string, FileFormat> formats = {
      {".sam", FileFormat::kText}, {".bam", FileFormat::kBam},   {".cram", FileFormat::kCram},
      {".gz", FileFormat::kBgzf},  {".gzip", FileFormat::kBgzf}, {".bgz", FileFormat::kBgzf},
      {".bgzf", FileFormat::kBgzf}};
  const auto entry = formats.find(absl::AsciiStrToLower(path.extension().native()));
  return entry == formats.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace

absl::Status CheckFileFormat(const MapOptions& options) {
  const std::string& path = options.output_path;
  const FileFormat format = SelectFileFormat(options);
  const FileFormat content_format = format == FileFormat::kBgzf ? FileFormat::kText : format;
  if (options.output_format.value_or(content_format) != content_format) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--output-format contradicts the extension of --output %s; omit it or change the name",
        path));
  }
  if (options.is_sorted && format == FileFormat::kBgzf) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--sort writes SAM, BAM or CRAM, but --output %s names a BGZF file; choose another "
        "extension, or use --output - and pipe it into bgzip",
        path));
  }
  if (format == FileFormat::kCram && options.reference_path.empty()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--output %s needs --reference with the FASTA file of the program's index", path));
  }
  if (FindNamedFormat(path).has_value() || !(options.is_sorted || options.output_format)) {
    return absl::OkStatus();
  }
  // Only the program itself could write the format of an extension such as .zst.
  FF_ASSIGN_OR_RETURN(const OutputFormatCheck check,
                      OutputFormatCheck::Create(path, /*is_encoded=*/true));
  return check.CheckEnd();
}

FileFormat SelectFileFormat(const MapOptions& options) {
  return FindNamedFormat(options.output_path)
      .value_or(options.output_format.value_or(FileFormat::kText));
}

bool HasOutputIndex(const MapOptions& options) {
  // A FIFO named NAME.bam stands for the file that its reader writes.
  return options.is_sorted && SelectFileFormat(options) != FileFormat::kText &&
         (FindNamedFormat(options.output_path).has_value() || !IsStreamOutput(options.output_path));
}

}  // namespace flockfork
