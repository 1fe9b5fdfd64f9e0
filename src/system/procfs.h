// Parsers for the files of /proc/PID. A thread's ID works in place of a process ID.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/page.h"
#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

std::string GetProcPath(pid_t pid, absl::string_view name);

absl::StatusOr<UniqueFd> OpenProcFile(pid_t pid, absl::string_view name, int flags);
absl::StatusOr<std::string> ReadProcFile(pid_t pid, absl::string_view name);
absl::StatusOr<std::string> ReadProcLink(pid_t pid, absl::string_view name);
// Returns the canonical form of the absolute `path` within the root directory of `pid`, or `path`
// itself if that process cannot reach it.
std::string ResolvePathOfProcess(pid_t pid, const std::string& path);
// Returns the sorted entries of "task" or "fd".
absl::StatusOr<std::vector<int>> ListProcDirectory(pid_t pid, absl::string_view name);

// Returns the inode numbers of the PID namespace of `pid` and of its visible ancestors, in this
// order.
absl::StatusOr<std::vector<ino_t>> ListPidNamespaces(pid_t pid);

std::vector<absl::string_view> SplitWords(absl::string_view text);

// Returns words[index], or an empty string. The files of an exiting process can be empty.
absl::string_view GetWord(const std::vector<absl::string_view>& words, size_t index);

// Returns the value of the first line "KEY: VALUE" of `text`, or an empty string.
absl::string_view FindField(absl::string_view text, absl::string_view key);

// Returns the number at the start of `word`, or 0. A negative number wraps around.
uint64_t ParseNumber(absl::string_view word, int base = 10);

// Returns a numeric field of a "stat" file. `field_number` is as in proc_pid_stat(5), and above 3.
uint64_t ParseStatField(absl::string_view stat_text, size_t field_number);

// Returns a thread's ID in its own PID namespace, from the text of its status file.
pid_t ParseInnerTid(absl::string_view status_text);

struct ProcMapping {
  AddressRange range;
  uint32_t protection = 0;
  bool is_shared = false;
  uint64_t file_offset = 0;
  std::string device;
  uint64_t inode = 0;
  std::string name;
  // Only from smaps.
  std::string flags;
  bool has_protection_key = false;

  bool IsFileBacked() const { return inode != 0 || is_shared; }
  // The vDSO and its data pages.
  bool IsKernelMapping() const { return name == "[vdso]" || name.starts_with("[vvar"); }
  bool HasFlag(absl::string_view flag) const;
  // Returns "the mapping at 0x1000 (/path)", for messages.
  std::string Describe() const;
};

// Parses "maps" or "smaps", without [vsyscall]. Reading smaps walks the page tables.
absl::StatusOr<std::vector<ProcMapping>> ReadMappings(pid_t pid, absl::string_view name);

}  // namespace flockfork
