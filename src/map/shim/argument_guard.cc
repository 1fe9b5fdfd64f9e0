#include "map/shim/argument_guard.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "map/input/input_decoder.h"
#include "map/input/input_file.h"

namespace flockfork {
namespace {

enum class FileFormat { kOther, kFasta, kFastq, kMinimapIndex };

FileFormat DetectFormat(const std::string& path) {
  // Opening a FIFO would release its writer.
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return FileFormat::kOther;
  const absl::StatusOr<InputFile> file = InputFile::Open(path);
  if (!file.ok()) return FileFormat::kOther;
  InputDecoder decoder(std::bind_front(&InputFile::ReadAt, &*file), {});
  const std::string_view text = decoder.ReadBlock().value_or(InputDecoder::Block{}).text;
  if (text.starts_with("MMI\2")) return FileFormat::kMinimapIndex;
  if (text.find('\0') != std::string_view::npos) return FileFormat::kOther;
  if (text.starts_with('>')) return FileFormat::kFasta;
  // A SAM header also starts with '@'.
  const bool is_fastq = text.starts_with('@') && text.find("\n+") != std::string_view::npos;
  return is_fastq ? FileFormat::kFastq : FileFormat::kOther;
}

// bowtie2 and STAR accept lists of paths with commas. The prefix of bowtie2's index is left out,
// because it is often the path of the reference.
std::vector<std::string> ListLiteralPaths(std::span<const std::string> arguments,
                                          std::span<const ShimInput> inputs) {
  std::vector<std::string> paths;
  bool has_input = false;
  bool is_index_prefix = false;
  for (const std::string& argument : arguments) {
    if (std::exchange(is_index_prefix, argument == "-x" || argument == "--index")) continue;
    for (const absl::string_view part : absl::StrSplit(argument, ',')) {
      const bool is_input = std::ranges::any_of(inputs, [&](const ShimInput& input) {
        return input.argument == argument || input.argument == part;
      });
      has_input |= is_input;
      if (!is_input) paths.emplace_back(part);
    }
  }
  return has_input ? paths : std::vector<std::string>();
}

}  // namespace

absl::Status CheckReadArguments(ReferenceArguments reference_arguments,
                                std::span<const std::string> arguments,
                                std::span<const ShimInput> inputs) {
  if (reference_arguments == ReferenceArguments::kUnknown) return absl::OkStatus();
  bool expects_reference = reference_arguments == ReferenceArguments::kFirstSequenceFile;
  for (const std::string& path : ListLiteralPaths(arguments, inputs)) {
    const FileFormat format = DetectFormat(path);
    if (format == FileFormat::kOther || std::exchange(expects_reference, false)) continue;
    if (format == FileFormat::kFasta && reference_arguments == ReferenceArguments::kFastaFiles) {
      continue;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "the command also names the reads %s, which every clone would get whole; for mate files, "
        "give --input twice and write {1} and {2}",
        path));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
