#include "map/shim/executed_program.h"

#include <absl/strings/str_split.h>
#include <elf.h>
#include <fcntl.h>
#include <fnmatch.h>

#include <set>

#include "base/unique_fd.h"
#include "map/shim/loaded_file_log.h"

namespace flockfork {
namespace {

std::string FindExecutable(const char* file, bool searches_path) {
  if (!searches_path || std::strchr(file, '/') != nullptr)
    return access(file, X_OK) == 0 ? file : "";
  const char* const directories = std::getenv("PATH");
  for (const absl::string_view directory :
       absl::StrSplit(directories != nullptr ? directories : "/bin:/usr/bin", ':')) {
    std::string path = absl::StrCat(directory.empty() ? "." : directory, "/", file);
    if (access(path.c_str(), X_OK) == 0) return path;
  }
  return "";
}

bool IsStaticallyLinked(const std::string& path) {
  const UniqueFd fd(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
  const auto read_value = [&fd](auto& value, uint64_t offset) {
    return pread(fd.Get(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value;
  };
  Elf64_Ehdr header{};
  if (!read_value(header, 0) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return false;
  if (header.e_ident[EI_CLASS] != ELFCLASS64) return true;  // It cannot load the shim either.
  for (size_t index = 0; index < header.e_phnum; ++index) {
    Elf64_Phdr segment{};
    if (!read_value(segment, header.e_phoff + index * header.e_phentsize) ||
        segment.p_type == PT_INTERP) {
      return false;
    }
  }
  return true;
}

bool HasVariable(char* const* environment, const char* pattern) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (fnmatch(pattern, *environment, /*flags=*/0) == 0) return true;
  }
  return false;
}

}  // namespace

ExecutedProgram DescribeExecutedProgram(const char* file, bool searches_path,
                                        char* const* arguments, char* const* environment) {
  ExecutedProgram program{FindExecutable(file, searches_path)};
  if (program.path.empty() || arguments == nullptr || *arguments == nullptr ||
      (HasVariable(environment, "LD_PRELOAD=*libflockfork_map.so*") &&
       HasVariable(environment, "FLOCKFORK_MAP_CONFIG_*") && !IsStaticallyLinked(program.path))) {
    return program;
  }
  while (*++arguments != nullptr) program.unobserved_arguments.emplace_back(*arguments);
  return program;
}

absl::Status LogArgumentFiles(const ExecutedProgram& program) {
  for (const std::string& argument : program.unobserved_arguments) {
    // It can be a list, an option with its value, or a shell script.
    std::set<std::string> paths =
        absl::StrSplit(argument, absl::ByAnyChar(",= \t\n;|&<>()'\""), absl::SkipEmpty());
    paths.insert(argument);
    for (const std::string& path : paths) {
      if (access(path.c_str(), F_OK) != 0) continue;
      FF_RETURN_IF_ERROR(LogFileOpen(AT_FDCWD, path.c_str(), O_RDWR));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
