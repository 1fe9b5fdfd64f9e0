#include "map/resident/program_identity.h"

#include <absl/strings/str_join.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/installation.h"
#include "base/url_redaction.h"
#include "map/executable_file.h"
#include "map/resident/captured_files.h"
#include "process/mounts.h"
#include "storage/url_identity.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCommandBytes = 2048;  // The janitor reads each record every few seconds.
constexpr size_t kMaxFileListBytes = size_t{16} << 10;

// These differ between hosts that give equal outputs, and after an upgrade of the pool.
bool IsInstallationFile(const std::string& path) {
  const std::string library_directory = GetLibraryDirectory();
  const std::array<std::string, 7> prefixes = {"/etc/",
                                               "/lib/",
                                               "/lib64/",
                                               "/usr/lib/",
                                               "/usr/lib64/",
                                               library_directory + "/libflockfork",
                                               library_directory + "/flockfork/"};
  return IsSystemPath(path) || std::ranges::any_of(prefixes, [&](const std::string& prefix) {
           return path.starts_with(prefix);
         });
}

proto::ContentVersion MakeContentVersion(uint64_t size_bytes, int64_t modification_time_ns) {
  proto::ContentVersion version;
  version.set_size_bytes(size_bytes);
  version.set_modification_time_hash(HashVersionField(absl::StrCat(modification_time_ns)));
  return version;
}

struct RankedFile {
  bool is_named = false;  // A word of the command is its path, or a prefix of that.
  int64_t modification_time_ns = 0;
  proto::ContentVersion version;
};

}  // namespace

std::string HashText(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return {digest.begin(), digest.begin() + digest.size() / 2};
}

uint32_t HashVersionField(const std::string& text) {
  uint32_t hash = 0;
  std::memcpy(&hash, HashText(text).data(), sizeof hash);
  return hash;
}

std::string HashWords(const std::vector<std::string>& words) {
  std::string text;
  for (const std::string& word : words) text += RemoveUrlSignature(word) + '\0';
  return HashText(text);
}

std::string FormatRecordedCommand(const std::vector<std::string>& command) {
  return RedactUrl(absl::StrJoin(command, " ").substr(0, kMaxCommandBytes));
}

proto::ContentVersion ReadContentVersion(const std::string& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return {};
  }
  return MakeContentVersion(status.stx_size, ToNanoseconds(status.stx_mtime));
}

proto::ProgramIdentity DescribeCommand(const std::vector<std::string>& command,
                                       const std::vector<proto::OptionSetting>& options) {
  proto::ProgramIdentity identity;
  identity.set_command(FormatRecordedCommand(command));
  identity.set_command_digest(HashWords(command));
  identity.mutable_options()->Assign(options.begin(), options.end());
  if (command.empty()) return identity;
  proto::VersionedFile& executable = *identity.mutable_executable();
  executable.set_path(FindExecutable(command[0].c_str(), /*searches_path=*/true));
  *executable.mutable_version() = ReadContentVersion(executable.path());
  return identity;
}

void AddLoadedFiles(const std::vector<std::string>& command,
                    const proto::ProgramDescription& program, const LoadedFiles& loaded_files,
                    proto::ProgramIdentity& identity) {
  std::error_code error;
  const fs::path working_directory = fs::current_path(error);
  const std::set<std::string> words = ListCommandWords(command);
  // Returns the path to record, if a word is a prefix of `path`.
  const auto find_named_path = [&](const std::string& path) -> std::optional<std::string> {
    const auto word = std::ranges::find_if(words, [&](const std::string& text) {
      return path.starts_with(SimplifyPath(working_directory / text));
    });
    if (word == words.end()) return std::nullopt;
    // In another working directory, the same command loads another file.
    return word->starts_with('/') ? path
                                  : fs::path(path).lexically_relative(working_directory).native();
  };
  std::map<std::string, RankedFile> files;
  for (const LoadedFiles::ReadFile& file : loaded_files.ListReadFiles()) {
    const std::string absolute_path = SimplifyPath(file.path);
    const std::optional<std::string> named_path = find_named_path(absolute_path);
    if (!named_path.has_value() && IsInstallationFile(absolute_path)) continue;
    const std::string path = named_path.value_or(absolute_path);
    files[file.is_in_container ? "container:" + path : path] = {
        named_path.has_value(), file.modification_time_ns,
        MakeContentVersion(file.size_bytes, file.modification_time_ns)};
  }

  std::set<std::string> merged_paths;
  const auto add_merged_path = [&](const auto& file) {
    merged_paths.insert(SimplifyPath(working_directory / file.path()));
  };
  std::ranges::for_each(program.merge_plan().files(), add_merged_path);
  std::ranges::for_each(program.merge_plan().read_files(), add_merged_path);
  for (const std::string& word : words) {
    const std::string path = SimplifyPath(working_directory / word);
    const proto::ContentVersion version = ReadContentVersion(path);
    if (version.has_size_bytes() && !IsSystemPath(path) && !merged_paths.contains(path) &&
        !loaded_files.IsWrittenByProgram(path)) {
      files.try_emplace(SimplifyPath(word), RankedFile{.is_named = true, .version = version});
    }
  }

  // The user's own modules are newer than those of an interpreter's packages.
  std::vector<std::pair<std::string, RankedFile>> ranked_files(files.begin(), files.end());
  std::ranges::stable_sort(ranked_files, std::greater(), [](const auto& entry) {
    return std::pair(entry.second.is_named, entry.second.modification_time_ns);
  });
  for (size_t list_bytes = 0; const auto& [path, ranked_file] : ranked_files) {
    if (list_bytes >= kMaxFileListBytes) break;
    proto::VersionedFile& file = *identity.add_loaded_files();
    file.set_path(path);
    *file.mutable_version() = ranked_file.version;
    list_bytes += file.ByteSizeLong();
  }

  // A later run can load these as its caches. They have no version.
  for (size_t list_bytes = 0; const std::string& written_path : loaded_files.GetWrittenPaths()) {
    const std::optional<std::string> path = find_named_path(SimplifyPath(written_path));
    if (!path.has_value() || !fs::exists(written_path, error)) continue;
    if ((list_bytes += path->size()) > kMaxFileListBytes) break;
    identity.add_loaded_files()->set_path(*path);
  }
}

}  // namespace flockfork
