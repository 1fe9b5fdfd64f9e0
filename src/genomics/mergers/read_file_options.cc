#include "genomics/mergers/read_file_options.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "genomics/alignments/read_extraction.h"
#include "genomics/mergers/option_values.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kProperPairFlag = 0x2;
constexpr uint32_t kFirstMateFlag = 0x40;
constexpr uint32_t kSecondMateFlag = 0x80;
constexpr uint32_t kSecondaryFlag = 0x100;

fs::path FormatMatePath(fs::path path, const std::string& mate_number) {
  std::string name = path.filename();
  if (absl::StrReplaceAll({{"%", mate_number}}, &name) == 0) {
    name.insert(std::min(name.rfind('.'), name.size()), "." + mate_number);
  }
  return path.replace_filename(name);
}

void AddReadFiles(const std::string& option, const fs::path& path, proto::MergePlan& plan) {
  const auto add_file = [&](const fs::path& file_path, uint32_t flag_mask, uint32_t flags) {
    proto::MergePlan::ReadFile& file = *plan.add_read_files();
    file.set_path(file_path.native());
    file.set_flag_mask(flag_mask | kFirstMateFlag | kSecondMateFlag | kSecondaryFlag);
    file.set_flags(flags);
    file.set_is_compressed(option.ends_with("-gz"));
  };
  const bool is_aligned = option.starts_with("--al");
  if (option.find("-conc") == std::string::npos) {
    return add_file(path, kUnalignedFlag, is_aligned ? 0 : kUnalignedFlag);
  }
  for (const auto& [number, flag] : {std::pair{"1", kFirstMateFlag}, {"2", kSecondMateFlag}}) {
    add_file(FormatMatePath(path, number), kProperPairFlag,
             flag | (is_aligned ? kProperPairFlag : 0));
  }
}

// The last link of such a path leads to the command's own standard output.
bool LeadsToStandardOutput(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && is_symlink(path, error); ++count) {
    if (path.filename() == "1" && equivalent(path.parent_path(), "/proc/self/fd", error))
      return true;
    path = path.parent_path() / read_symlink(path, error);
  }
  return false;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> TakeReadFileOptions(const ProcessDescription& wrapper,
                                                             proto::MergePlan& plan) {
  std::vector<std::string> arguments = wrapper.arguments;
  // Only standard output is filtered. The wrapper's own filter is refused at the fork point.
  if (std::ranges::any_of(arguments, [](const std::string& argument) {
        return argument.starts_with("-S") || argument.starts_with("--output");
      })) {
    return arguments;
  }
  for (const char* option : {"--un", "--al", "--un-conc", "--al-conc", "--un-gz", "--al-gz",
                             "--un-conc-gz", "--al-conc-gz"}) {
    const std::string path = GetOptionValue(arguments, option);
    std::error_code error;
    if (path.empty() || is_directory(wrapper.LocateFile(path), error)) continue;
    // Perl's open takes "-" for standard output, unless the wrapper extends the name or compresses.
    if ((path == "-" && !absl::StrContains(option + 2, '-')) || path == "/dev/stdout" ||
        path.starts_with("/dev/fd/") || path.starts_with("/proc/") ||
        LeadsToStandardOutput(wrapper.LocateFile(path))) {
      return absl::InvalidArgumentError(absl::StrCat(
          option, " ", path, " names a descriptor of the program; use a file or a FIFO"));
    }
    AddReadFiles(option, path, plan);
    const auto position =
        arguments.begin() + (FindOption(arguments, option).data() - arguments.data());
    arguments.erase(position, position + (*position == option ? 2 : 1));
  }
  plan.set_omits_unaligned_records(std::erase(arguments, "--no-unal") > 0);
  if (arguments != wrapper.arguments) arguments.emplace_back("--passthrough");
  return arguments;
}

}  // namespace flockfork
