#include "cli/option_settings.h"

#include <absl/algorithm/container.h>

#include <array>
#include <filesystem>

#include "cli/argument_check.h"
#include "map/resident/program_identity.h"
#include "storage/url.h"

namespace flockfork {
namespace {

constexpr std::array kIgnoredOptions = {
    // These are compared in other ways.
    "--input", "--output", "--parent", "--job-key", "PROGRAM",
    // These select where, when and whether a job runs.
    "--assume-independent", "--clone-hosts", "--clones", "--common-cpu-features", "--cores",
    "--data-path", "--detach", "--fork-timeout-ms", "--host", "--max-attempts", "--memory-mib",
    "--no-huge-pages", "--priority", "--queue-timeout-seconds", "--report"};

// The job writes their paths, or compares them as inputs. For other paths, the version counts too.
constexpr std::array kUnversionedOptions = {"--collect-directory", "--duplicate-metrics",
                                            "--file-prefix", "--flagstat", "--reference"};

// Replaces `values` with absolute paths.
void AddPaths(std::vector<std::string>& values, proto::OptionSetting& setting) {
  for (std::string& value : values) {
    if (value.empty() || IsUrl(value)) continue;
    value = std::filesystem::absolute(value).lexically_normal();
    if (absl::c_linear_search(kUnversionedOptions, setting.name())) continue;
    proto::VersionedFile& file = *setting.add_files();
    file.set_path(FormatRecordedCommand({value}));
    *file.mutable_version() = ReadContentVersion(value);
  }
}

}  // namespace

std::vector<proto::OptionSetting> ListOptionSettings(const std::vector<CLI::Option*>& options) {
  std::vector<proto::OptionSetting> settings;
  for (const CLI::Option* option : options) {
    const std::string name = option->get_name();
    if (option->empty() || absl::c_linear_search(kIgnoredOptions, name)) continue;
    const bool is_flag = option->get_expected_min() == 0;
    std::vector<std::string> values = is_flag ? std::vector<std::string>() : option->results();
    const std::string default_value = option->get_default_str();
    if (is_flag ? !option->as<bool>()
                : !default_value.empty() && values == std::vector{default_value}) {
      continue;
    }
    proto::OptionSetting& setting = settings.emplace_back();
    setting.set_name(name);
    if (IsPathOption(*option)) AddPaths(values, setting);
    setting.set_text(FormatRecordedCommand(values));
    setting.set_digest(HashWords(values));
  }
  return settings;
}

}  // namespace flockfork
