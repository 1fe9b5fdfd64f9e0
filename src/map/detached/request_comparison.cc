#include "map/detached/request_comparison.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <map>

#include "map/resident/captured_files.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {
namespace {

using Differences = std::vector<std::string>;
template <typename Message>
using MessageList = google::protobuf::RepeatedPtrField<Message>;

constexpr char kOmittedPartText[] = " differs in the query of a URL, in quoting or near its end";

// Returns the element of each list, or null, by the result of `get_key`.
template <typename Message>
std::map<std::string, std::pair<const Message*, const Message*>> JoinByKey(
    const MessageList<Message>& earlier, const MessageList<Message>& current,
    const std::string& (Message::*get_key)() const) {
  std::map<std::string, std::pair<const Message*, const Message*>> pairs;
  for (const Message& message : earlier) pairs[(message.*get_key)()].first = &message;
  for (const Message& message : current) pairs[(message.*get_key)()].second = &message;
  return pairs;
}

void CompareVersions(const std::string& subject, const proto::ContentVersion& earlier,
                     const proto::ContentVersion& current, Differences& differences) {
  if (earlier.has_size_bytes() && current.has_size_bytes() &&
      earlier.size_bytes() != current.size_bytes()) {
    differences.push_back(absl::StrFormat("the size of %s was %d bytes and is %d", subject,
                                          earlier.size_bytes(), current.size_bytes()));
  } else if (earlier.has_etag_hash() && current.has_etag_hash() &&
             earlier.etag_hash() != current.etag_hash()) {
    differences.push_back(absl::StrFormat("the ETag of %s differs", subject));
  } else if (earlier.has_modification_time_hash() && current.has_modification_time_hash() &&
             earlier.modification_time_hash() != current.modification_time_hash()) {
    differences.push_back(absl::StrFormat("the modification time of %s differs", subject));
  }
}

// A path that the program has written is recorded without a version.
bool IsWrittenFile(const proto::VersionedFile& file) { return !file.has_version(); }

void CompareFiles(const std::string& kind, const MessageList<proto::VersionedFile>& earlier,
                  const MessageList<proto::VersionedFile>& current, Differences& differences) {
  std::string earlier_path;
  std::string current_path;
  for (const auto& [path, files] : JoinByKey(earlier, current, &proto::VersionedFile::path)) {
    if (files.first != nullptr && files.second != nullptr) {
      CompareVersions(absl::StrCat("the ", kind, " file ", path), files.first->version(),
                      files.second->version(), differences);
    } else if (!IsWrittenFile(files.first != nullptr ? *files.first : *files.second)) {
      (files.first != nullptr ? earlier_path : current_path) = path;
    }
  }
  // A file that only adds to the others can be a cache that the first run has written.
  if (!earlier_path.empty() && !current_path.empty()) {
    differences.push_back(
        absl::StrFormat("a %s file was %s and is %s", kind, earlier_path, current_path));
  }
}

// Lists the additional files whose paths start with an argument, such as bwa's PREFIX.alt, except
// the caches that the earlier program has written.
void ListAddedFiles(const proto::ProgramIdentity& earlier, const proto::ProgramIdentity& current,
                    Differences& differences) {
  const std::set<std::string> words = ListCommandWords({current.command()});
  for (const proto::VersionedFile& file : current.loaded_files()) {
    const std::string& path = file.path();
    const auto is_prefix = [&](const std::string& word) {
      return path.starts_with(SimplifyPath(word));
    };
    const auto includes_file = [&](const proto::VersionedFile& earlier_file) {
      return path == earlier_file.path() ||
             (IsWrittenFile(earlier_file) && path.starts_with(earlier_file.path() + "/"));
    };
    if (!IsWrittenFile(file) && std::ranges::any_of(words, is_prefix) &&
        std::ranges::none_of(earlier.loaded_files(), includes_file)) {
      differences.push_back(absl::StrFormat("the file %s was not loaded and is now", path));
    }
  }
}

std::string FormatSetting(const proto::OptionSetting* setting) {
  if (setting == nullptr) return "not given";
  return setting->text().empty() ? "given" : absl::StrCat("'", setting->text(), "'");
}

void CompareOptions(const MessageList<proto::OptionSetting>& earlier,
                    const MessageList<proto::OptionSetting>& current, Differences& differences) {
  for (const auto& [name, settings] : JoinByKey(earlier, current, &proto::OptionSetting::name)) {
    // Without these options, a job has the same output or fails, which releases its key.
    if (settings.first == nullptr &&
        (name == "--allow-split-dependence" || name == "--tag-conflict")) {
      continue;
    }
    const std::string earlier_text = FormatSetting(settings.first);
    const std::string current_text = FormatSetting(settings.second);
    if (earlier_text != current_text) {
      differences.push_back(absl::StrCat(name, " was ", earlier_text, " and is ", current_text));
    } else if (settings.first->digest() != settings.second->digest()) {
      differences.push_back(name + kOmittedPartText);
    } else {
      CompareFiles(name, settings.first->files(), settings.second->files(), differences);
    }
  }
}

void ComparePrograms(const proto::ProgramIdentity& earlier, const proto::ProgramIdentity& current,
                     Differences& differences) {
  const bool has_digests = !earlier.command_digest().empty() && !current.command_digest().empty();
  if (has_digests ? earlier.command_digest() != current.command_digest()
                  : earlier.command() != current.command()) {
    differences.push_back(
        earlier.command() == current.command()
            ? absl::StrCat("an argument of the program", kOmittedPartText)
            : absl::StrFormat("the program with its arguments was '%s' and is '%s'",
                              earlier.command(), current.command()));
  } else if (has_digests) {
    CompareVersions("the program " + current.executable().path(), earlier.executable().version(),
                    current.executable().version(), differences);
    CompareFiles("loaded", earlier.loaded_files(), current.loaded_files(), differences);
    if (differences.empty()) ListAddedFiles(earlier, current, differences);
    CompareOptions(earlier.options(), current.options(), differences);
  }
}

std::string FormatParent(const proto::JobRequest& request) {
  return request.has_parent_name() ? absl::StrCat("'", request.parent_name(), "'") : "not given";
}

}  // namespace

std::vector<std::string> ListRequestDifferences(const proto::JobRequest& earlier,
                                                const proto::JobRequest& current,
                                                const std::vector<std::string>& input_names) {
  Differences differences;
  ComparePrograms(earlier.program(), current.has_program() ? current.program() : earlier.program(),
                  differences);
  // The name of a parent does not matter if its program is known to be the same.
  const bool is_same_program = differences.empty() && !earlier.program().command_digest().empty() &&
                               !current.program().command_digest().empty();
  if (!is_same_program && FormatParent(earlier) != FormatParent(current)) {
    differences.insert(differences.begin(), absl::StrCat("--parent was ", FormatParent(earlier),
                                                         " and is ", FormatParent(current)));
  }
  CompareOptions(earlier.options(), current.options(), differences);
  const int input_count = std::min({earlier.input_versions_size(), current.input_versions_size(),
                                    static_cast<int>(input_names.size())});
  for (int index = 0; index < input_count; ++index) {
    CompareVersions("the input " + input_names[index], earlier.input_versions(index),
                    current.input_versions(index), differences);
  }
  return differences;
}

}  // namespace flockfork
