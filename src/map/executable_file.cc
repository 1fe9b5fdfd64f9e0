#include "map/executable_file.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <fcntl.h>

#include <array>
#include <cstring>

#include "base/unique_fd.h"

namespace flockfork {
namespace {

struct Linkage {
  bool is_static = false;
  bool is_go = false;
};

// Returns an empty string unless `fd` is a script.
std::string ReadInterpreterPath(int fd) {
  std::array<char, 257> line{};  // The kernel reads 256 bytes.
  if (pread(fd, line.data(), line.size() - 1, 0) < 2 || line[0] != '#' || line[1] != '!') return "";
  const char* const path = line.data() + 2 + std::strspn(line.data() + 2, " \t");
  return {path, std::strcspn(path, " \t\n")};
}

// For a script, returns that of its interpreter.
Linkage ReadLinkage(const std::string& path, int script_count = 0) {
  constexpr int kMaxScriptCount = 5;  // As in the kernel.
  const UniqueFd fd(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
  const auto read_value = [&fd](auto& value, uint64_t offset) {
    return pread(fd.Get(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value;
  };
  if (const std::string interpreter_path = ReadInterpreterPath(fd.Get());
      !interpreter_path.empty() && script_count < kMaxScriptCount) {
    return ReadLinkage(interpreter_path, script_count + 1);
  }
  Elf64_Ehdr header{};
  if (!read_value(header, 0) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return {};
  // It cannot load the shim either.
  if (header.e_ident[EI_CLASS] != ELFCLASS64) return {.is_static = true};
  Linkage linkage{.is_static = true};
  for (size_t index = 0; index < header.e_phnum; ++index) {
    Elf64_Phdr segment{};
    if (!read_value(segment, header.e_phoff + index * header.e_phentsize)) return {};
    if (segment.p_type == PT_INTERP) linkage.is_static = false;
    if (std::array<char, 512> notes{};
        segment.p_type == PT_NOTE && read_value(notes, segment.p_offset)) {
      constexpr char kGoNote[] = "\4\0\0\0Go\0";  // The type and the name of Go's build ID.
      linkage.is_go |= memmem(notes.data(), notes.size(), kGoNote, sizeof kGoNote) != nullptr;
    }
  }
  return linkage;
}

}  // namespace

std::vector<std::string> ListExecutableCandidates(const char* file, bool searches_path) {
  if (!searches_path || std::strchr(file, '/') != nullptr) return {file};
  const char* const directories = std::getenv("PATH");
  std::vector<std::string> paths;
  for (const absl::string_view directory :
       absl::StrSplit(directories != nullptr ? directories : "/bin:/usr/bin", ':')) {
    paths.push_back(absl::StrCat(directory.empty() ? "." : directory, "/", file));
  }
  return paths;
}

std::string FindExecutable(const char* file, bool searches_path) {
  for (const std::string& path : ListExecutableCandidates(file, searches_path)) {
    if (access(path.c_str(), X_OK) == 0) return path;
  }
  return "";
}

bool BypassesShim(const std::string& path) {
  const Linkage linkage = ReadLinkage(path);
  return linkage.is_static || linkage.is_go;
}

bool IsGoProgram(const std::string& path) { return ReadLinkage(path).is_go; }

}  // namespace flockfork
