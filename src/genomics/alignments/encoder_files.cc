#include "genomics/alignments/encoder_files.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <span>

#include "base/file_io.h"
#include "base/installation.h"
#include "base/socket_io.h"
#include "base/subprocess.h"

namespace flockfork {
namespace {

std::vector<std::span<const std::byte>>& GetMappedFiles() {
  static auto* const files = new std::vector<std::span<const std::byte>>;
  return *files;
}

absl::StatusOr<std::vector<std::string>> ListEncoderFiles() {
  Dl_info linker{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  FF_CHECK(dladdr(reinterpret_cast<void*>(getauxval(AT_BASE)), &linker) != 0);
  std::vector<std::string> paths = {linker.dli_fname, GetEncoderPath()};
  FF_ASSIGN_OR_RETURN(const std::string listing, RunProgram({paths[0], "--list", paths[1]}));
  // A library's line is "NAME => PATH (ADDRESS)".
  for (const absl::string_view line : absl::StrSplit(listing, '\n')) {
    const std::vector<absl::string_view> parts = absl::StrSplit(line, " => ");
    if (parts.size() != 2) continue;
    std::string path(parts[1].substr(0, parts[1].rfind(" (")));
    if (path != paths[0]) paths.push_back(std::move(path));
  }
  return paths;
}

// The copies stay open until the process exits.
absl::StatusOr<std::vector<std::string>> CopyMappedFiles() {
  std::vector<std::string> paths;
  for (const std::span<const std::byte> bytes : GetMappedFiles()) {
    UniqueFd copy(memfd_create("flockfork-encode", MFD_CLOEXEC));
    if (!copy.IsValid()) return MakeErrnoError("memfd_create failed");
    FF_RETURN_IF_ERROR(WriteFully(copy.Get(), bytes));
    paths.push_back(absl::StrCat("/proc/", getpid(), "/fd/", copy.Release()));
  }
  // A preloaded library satisfies each dependency on its SONAME.
  return std::vector<std::string>{paths[0], "--preload",
                                  absl::StrJoin(paths.begin() + 2, paths.end(), ":"), paths[1]};
}

}  // namespace

std::string GetEncoderPath() {
  return GetLibraryDirectory().parent_path() / "bin/flockfork-encode";
}

absl::Status SendEncoderFiles(int socket_fd) {
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListEncoderFiles());
  for (const std::string& path : paths) {
    const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.IsValid()) return MakeErrnoError("cannot open %s", path);
    const bool is_last = &path == &paths.back();
    SendAll(socket_fd, &is_last, sizeof is_last, file.Get());  // The command detects a lost parent.
  }
  return absl::OkStatus();
}

absl::Status MapEncoderFiles(int socket_fd) {
  for (bool is_last = false; !is_last;) {
    UniqueFd file;
    FF_RETURN_IF_ERROR(absl::ErrnoToStatus(-ReceiveAll(socket_fd, &is_last, sizeof is_last, &file),
                                           "cannot receive the files of flockfork-encode"));
    const size_t size_bytes = lseek(file.Get(), 0, SEEK_END);
    void* const address = mmap(nullptr, size_bytes, PROT_READ, MAP_PRIVATE, file.Get(), 0);
    if (address == MAP_FAILED) return MakeErrnoError("cannot map a file of flockfork-encode");
    mprotect(address, size_bytes, PROT_READ | PROT_EXEC);  // Each fork would copy a data file.
    GetMappedFiles().emplace_back(static_cast<const std::byte*>(address), size_bytes);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> GetEncoderCommand(const std::string& encoder_path) {
  if (GetMappedFiles().empty()) return std::vector{encoder_path};
  static const auto* const command =
      new absl::StatusOr<std::vector<std::string>>(CopyMappedFiles());
  return *command;
}

}  // namespace flockfork
