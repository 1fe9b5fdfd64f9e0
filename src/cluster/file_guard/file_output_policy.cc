#include "cluster/file_guard/file_output_policy.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>

#include "cluster/guest_error.h"
#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

using guest_protocol::FileRuleKind;
using Kind = FileOperation::Kind;

// Descriptors, semaphores, and the caches of Python and the JVM.
constexpr std::array kNonOutputPatterns = {"/proc/*", "/dev/shm/sem.*", "*/__pycache__/*",
                                           "/tmp/hsperfdata_*"};

// Without FNM_EXTMATCH, with which a guest's pattern such as "*(*)b" would take exponential time.
bool MatchesPattern(const std::string& pattern, const std::string& text) {
  return fnmatch(pattern.c_str(), text.c_str(), /*flags=*/0) == 0;
}

}  // namespace

bool IsNonOutputPath(const std::string& path) {
  return (path.starts_with("/dev/") && !path.starts_with("/dev/shm/")) ||
         std::ranges::any_of(kNonOutputPatterns,
                             [&](const char* pattern) { return MatchesPattern(pattern, path); });
}

bool FileOperation::WritesToPath() const {
  if (kind == Kind::kOpen) {
    return (flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY && (flags & O_TMPFILE) != O_TMPFILE;
  }
  return kind == Kind::kCreateDirectory || kind == Kind::kRename || kind == Kind::kLink ||
         kind == Kind::kTruncate || kind == Kind::kCreateSymbolicLink;
}

// cp and mv also create their destination exclusively, but for writing only.
bool FileOperation::MayCreateTemporaryEntry() const {
  if (kind == Kind::kCreateDirectory) return flags == S_IRWXU;
  return kind == Kind::kOpen &&
         (flags & (O_ACCMODE | O_CREAT | O_EXCL)) == (O_RDWR | O_CREAT | O_EXCL);
}

absl::StatusOr<FileOutputPolicy> FileOutputPolicy::Parse(absl::string_view encoded_rules) {
  if (encoded_rules.size() > guest_protocol::kMaxFileRuleBytes) {
    return MakeGuestError(E2BIG, "the file rules are too long");
  }
  FileOutputPolicy policy;
  for (const absl::string_view rule : absl::StrSplit(encoded_rules, '\0', absl::SkipEmpty())) {
    std::string value(rule.substr(1));
    switch (static_cast<FileRuleKind>(rule.front())) {
      case FileRuleKind::kTemporaryDirectory:
        if (!value.starts_with('/')) {
          return MakeGuestError(EINVAL, "the temporary directory " + value + " is not absolute");
        }
        policy.temporary_directories_.push_back(
            (std::filesystem::path(value) / "").lexically_normal());
        break;
      case FileRuleKind::kLogPattern:
        policy.log_patterns_.push_back(std::move(value));
        break;
      case FileRuleKind::kAdvice:
        if (!std::ranges::all_of(value, absl::ascii_isprint)) {
          return MakeGuestError(EINVAL, "the advice is not printable ASCII");
        }
        policy.advice_ = value.substr(0, guest_protocol::kMaxErrorTextBytes);
        break;
      default:
        return MakeGuestError(EPROTO, "a file rule has an unknown kind");
    }
  }
  // One temporary directory can contain another, and the innermost has to match first.
  std::ranges::sort(policy.temporary_directories_, std::greater());
  return policy;
}

FileDecision FileOutputPolicy::CheckOperation(const FileOperation& operation) {
  const bool is_open = operation.kind == Kind::kOpen;
  const std::filesystem::path& path = operation.path;
  if (!operation.WritesToPath()) return FileDecision::kAllow;
  const FileDecision kernel_decision =
      MovesHostEntry(operation) ? FileDecision::kFailAsCrossDevice : FileDecision::kAllow;
  if (IsTemporaryPath(path)) return kernel_decision;
  if (CreatesTemporaryEntry(operation)) {
    if (operation.has_existing_entry) return FileDecision::kFailAsExisting;
    if (HasTemporaryName(clone_names_, path)) reused_names_->AddName(path.filename());
    own_names_->AddName(path.filename());
    if (clone_names_ != nullptr) clone_names_->AddName(path.filename());
    return FileDecision::kAllow;
  }
  if (IsNonOutputPath(path)) return kernel_decision;
  if (HasTemporaryName(clone_names_, path) && !IsLogPath(path)) {
    return FileDecision::kForbidSharedTemporaryPath;
  }
  if (operation.kind == Kind::kCreateDirectory) {
    return IsNonOutputPath(path / "") ? FileDecision::kAllow : FileDecision::kAllowOutputDirectory;
  }
  if (!IsLogPath(path)) return FileDecision::kForbid;
  if (operation.kind == Kind::kCreateSymbolicLink) return FileDecision::kAllow;
  const bool is_append = is_open && (operation.flags & (O_APPEND | O_TRUNC)) == O_APPEND;
  if (!is_append && log_file_paths_.insert(operation.portable_path).second) {
    log_path_bytes_ += operation.portable_path.size();
    if (log_path_bytes_ > kMaxLogPathBytes) return FileDecision::kTooManyLogFiles;
  }
  if (operation.kind == Kind::kTruncate) return FileDecision::kIgnore;
  return is_open ? FileDecision::kRedirectToLog : kernel_decision;
}

bool FileOutputPolicy::IsLogPath(const std::filesystem::path& path) const {
  const std::string name = path.filename();
  return name.size() <= NAME_MAX &&
         std::ranges::any_of(log_patterns_, [&](const std::string& pattern) {
           return MatchesPattern(pattern, name);
         });
}

bool FileOutputPolicy::MovesHostEntry(const FileOperation& operation) const {
  const std::filesystem::path& path = operation.source_path;
  return operation.kind == Kind::kRename && !IsTemporaryPath(path) && !IsNonOutputPath(path) &&
         !IsLogPath(path);
}

std::optional<std::filesystem::path> FileOutputPolicy::RemoveTemporaryDirectory(
    const std::string& path) const {
  for (const std::string& directory : temporary_directories_) {
    if (path.size() > directory.size() && path.starts_with(directory)) {
      return path.substr(directory.size());
    }
  }
  return std::nullopt;
}

bool FileOutputPolicy::HasTemporaryName(const TemporaryNames* names,
                                        const std::string& path) const {
  const std::optional<std::filesystem::path> relative_path = RemoveTemporaryDirectory(path);
  return names != nullptr && relative_path.has_value() && names->HasName(*relative_path->begin());
}

bool FileOutputPolicy::IsTemporaryPath(const std::string& path) const {
  return HasTemporaryName(own_names_.get(), path);
}

bool FileOutputPolicy::CreatesTemporaryEntry(const FileOperation& operation) const {
  const std::string name = operation.path.filename();
  return operation.MayCreateTemporaryEntry() && name.size() <= NAME_MAX &&
         RemoveTemporaryDirectory(operation.path) == name;
}

}  // namespace flockfork
