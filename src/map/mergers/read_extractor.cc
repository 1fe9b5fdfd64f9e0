#include "map/mergers/read_extractor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include "map/input/gzip_codec.h"
#include "map/mergers/file_merger.h"
#include "map/mergers/option_values.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kProperPair = 0x2;
constexpr uint32_t kUnaligned = 0x4;
constexpr uint32_t kFirstMate = 0x40;
constexpr uint32_t kSecondMate = 0x80;
constexpr uint32_t kSecondary = 0x100;

// A gzip file without a member is invalid.
std::string CompressReads(const std::string& reads) {
  using std::string_literals::operator""s;
  return reads.empty() ? "\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0"s
                       : CompressWithGzip(reads);
}

fs::path FormatMatePath(fs::path path, const std::string& mate_number) {
  std::string name = path.filename();
  if (absl::StrReplaceAll({{"%", mate_number}}, &name) == 0) {
    name.insert(std::min(name.rfind('.'), name.size()), "." + mate_number);
  }
  return path.replace_filename(name);
}

}  // namespace

void ReadExtractor::TakeOptions(std::vector<std::string>& command) {
  for (const char* option : {"--un", "--al", "--un-conc", "--al-conc", "--un-gz", "--al-gz",
                             "--un-conc-gz", "--al-conc-gz"}) {
    const fs::path path = GetOptionValue(command, option);
    if (std::error_code error; path.empty() || is_directory(path, error)) continue;
    AddFiles(option, path);
    const auto position = command.begin() + (FindOption(command, option).data() - command.data());
    command.erase(position, position + (*position == option ? 2 : 1));
  }
  if (!IsEnabled()) return;
  omits_unaligned_records_ = std::erase(command, "--no-unal") > 0;
  command.emplace_back("--passthrough");
}

absl::StatusOr<ReadExtractor::Result> ReadExtractor::SplitOutput(
    absl::string_view task_output) const {
  Result result;
  std::vector<std::string> escaped_reads(files_.size());
  const std::vector<absl::string_view> lines = SplitNonEmptyLines(task_output);
  for (size_t line_index = 0; line_index < lines.size(); ++line_index) {
    const absl::string_view line = lines[line_index];
    uint32_t flags = 0;
    if (line[0] != '@') {
      const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(line, '\t');
      if (!absl::SimpleAtoi(fields.second, &flags) || ++line_index == lines.size())
        return MakeLineError(line);
      for (size_t index = 0; index < files_.size(); ++index) {
        if ((flags & files_[index].flag_mask) != files_[index].flags) continue;
        absl::StrAppend(&escaped_reads[index], lines[line_index]);
      }
    }
    if (!omits_unaligned_records_ || (flags & kUnaligned) == 0)
      absl::StrAppend(&result.sam, line, "\n");
  }
  for (size_t index = 0; index < files_.size(); ++index) {
    const std::string reads =
        absl::StrReplaceAll(escaped_reads[index], {{"%0A", "\n"}, {"%0D", "\r"}, {"%25", "%"}});
    result.contents_by_path[files_[index].path] +=
        files_[index].is_compressed ? CompressReads(reads) : reads;
  }
  return result;
}

void ReadExtractor::AddFiles(const std::string& option, const fs::path& path) {
  constexpr uint32_t kCommonMask = kFirstMate | kSecondMate | kSecondary;
  const bool is_aligned = option.starts_with("--al");
  const bool is_compressed = option.ends_with("-gz");
  if (option.find("-conc") == std::string::npos) {
    files_.push_back({path, kCommonMask | kUnaligned, is_aligned ? 0 : kUnaligned, is_compressed});
    return;
  }
  for (const auto& [number, flag] : {std::pair{"1", kFirstMate}, {"2", kSecondMate}}) {
    files_.push_back({FormatMatePath(path, number), kCommonMask | kProperPair,
                      flag | (is_aligned ? kProperPair : 0), is_compressed});
  }
}

}  // namespace flockfork
