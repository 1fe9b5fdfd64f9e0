#include "system/procfs.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <linux/nsfs.h>
#include <linux/openat2.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/text_file.h"

namespace flockfork {
namespace {

// Above the size of smaps for the largest forkable process.
constexpr size_t kMaxProcFileBytes = size_t{256} << 20;

// Removes the text up to the next `delimiter`, and the delimiter, from `text` and returns it.
absl::string_view ConsumeToken(absl::string_view& text, char delimiter) {
  const absl::string_view token = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

ProcMapping ParseMappingHeader(absl::string_view line) {
  ProcMapping mapping;
  mapping.range.address = ParseNumber(ConsumeToken(line, '-'), 16);
  mapping.range.size_bytes = ParseNumber(ConsumeToken(line, ' '), 16) - mapping.range.address;
  for (const char permission : ConsumeToken(line, ' ')) {
    if (permission == 'r') mapping.protection |= PROT_READ;
    if (permission == 'w') mapping.protection |= PROT_WRITE;
    if (permission == 'x') mapping.protection |= PROT_EXEC;
    if (permission == 's') mapping.is_shared = true;
  }
  mapping.file_offset = ParseNumber(ConsumeToken(line, ' '), 16);
  mapping.device = std::string(ConsumeToken(line, ' '));
  mapping.inode = ParseNumber(ConsumeToken(line, ' '));
  mapping.name = std::string(absl::StripLeadingAsciiWhitespace(line));
  return mapping;
}

}  // namespace

std::string GetProcPath(pid_t pid, absl::string_view name) {
  return absl::StrCat("/proc/", pid, "/", name);
}

absl::StatusOr<UniqueFd> OpenProcFile(pid_t pid, absl::string_view name, int flags) {
  const std::string path = GetProcPath(pid, name);
  UniqueFd file(open(path.c_str(), flags | O_CLOEXEC));
  if (!file.IsValid()) return MakeErrnoError("opening %s failed", path);
  return file;
}

absl::StatusOr<std::string> ReadProcFile(pid_t pid, absl::string_view name) {
  return ReadTextFile(GetProcPath(pid, name), kMaxProcFileBytes);
}

std::string ResolvePathOfProcess(pid_t pid, const std::string& path) {
  const UniqueFd root = OpenProcFile(pid, "root", O_PATH).value_or(UniqueFd());
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT};
  UniqueFd file;
  do {
    file.Reset(static_cast<int>(syscall(SYS_openat2, root.Get(), path.c_str(), &how, sizeof how)));
  } while (!file.IsValid() && errno == EAGAIN);  // A rename has raced with "..".
  return ReadProcLink(getpid(), absl::StrCat("fd/", file.Get())).value_or(path);
}

absl::StatusOr<std::string> ReadProcLink(pid_t pid, absl::string_view name) {
  const std::string path = GetProcPath(pid, name);
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(path, error);
  if (error) return absl::ErrnoToStatus(error.value(), absl::StrCat("reading ", path, " failed"));
  return target.string();
}

absl::StatusOr<std::vector<int>> ListProcDirectory(pid_t pid, absl::string_view name) {
  const std::string path = GetProcPath(pid, name);
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    numbers.push_back(static_cast<int>(ParseNumber(entry->path().filename().string())));
  }
  if (error) return absl::ErrnoToStatus(error.value(), absl::StrCat("listing ", path, " failed"));
  std::ranges::sort(numbers);
  return numbers;
}

absl::StatusOr<std::vector<ino_t>> ListPidNamespaces(pid_t pid) {
  const std::string path = GetProcPath(pid, "ns/pid");
  std::vector<ino_t> inodes;
  struct stat attributes {};
  for (UniqueFd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
       fd.IsValid() && fstat(fd.Get(), &attributes) == 0;
       fd.Reset(ioctl(fd.Get(), NS_GET_PARENT))) {
    inodes.push_back(attributes.st_ino);
  }
  // The loop always ends with an error, and these would leave the list incomplete.
  if (inodes.empty() || errno == EMFILE || errno == ENFILE || errno == ENOMEM)
    return MakeErrnoError("opening %s failed", path);
  return inodes;
}

std::vector<absl::string_view> SplitWords(absl::string_view text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \t\n"), absl::SkipEmpty());
}

absl::string_view GetWord(const std::vector<absl::string_view>& words, size_t index) {
  return index < words.size() ? words[index] : absl::string_view();
}

absl::string_view FindField(absl::string_view text, absl::string_view key) {
  while (!text.empty()) {
    absl::string_view line = ConsumeToken(text, '\n');
    if (absl::ConsumePrefix(&line, key) && absl::ConsumePrefix(&line, ":")) {
      return absl::StripAsciiWhitespace(line);
    }
  }
  return {};
}

uint64_t ParseNumber(absl::string_view word, int base) {
  const bool is_negative = absl::ConsumePrefix(&word, "-");
  uint64_t value = 0;
  std::from_chars(word.data(), word.data() + word.size(), value, base);
  return is_negative ? -value : value;
}

uint64_t ParseStatField(absl::string_view stat_text, size_t field_number) {
  // The second field, the name, can contain spaces.
  const auto words = SplitWords(stat_text.substr(stat_text.rfind(')') + 1));
  return ParseNumber(GetWord(words, field_number - 3));
}

pid_t ParseInnerTid(absl::string_view status_text) {
  const std::vector<absl::string_view> ids = SplitWords(FindField(status_text, "NSpid"));
  return ids.empty() ? 0 : static_cast<pid_t>(ParseNumber(ids.back()));
}

// Flags have two letters and are separated by spaces, so a substring is a whole flag.
bool ProcMapping::HasFlag(absl::string_view flag) const { return absl::StrContains(flags, flag); }

std::string ProcMapping::Describe() const {
  return absl::StrFormat("the mapping at %#x (%s)", range.address,
                         name.empty() ? "anonymous" : name);
}

absl::StatusOr<std::vector<ProcMapping>> ReadMappings(pid_t pid, absl::string_view name) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(pid, name));
  std::vector<ProcMapping> mappings;
  for (absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    if (!absl::ascii_isupper(line.front())) {
      mappings.push_back(ParseMappingHeader(line));
    } else if (absl::ConsumePrefix(&line, "VmFlags:")) {
      mappings.back().flags = std::string(line);
    } else if (absl::ConsumePrefix(&line, "ProtectionKey:")) {
      mappings.back().has_protection_key = absl::StripAsciiWhitespace(line) != "0";
    }
  }
  std::erase_if(mappings, [](const ProcMapping& mapping) { return mapping.name == "[vsyscall]"; });
  return mappings;
}

}  // namespace flockfork
