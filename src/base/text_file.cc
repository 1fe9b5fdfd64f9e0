#include "base/text_file.h"

#include <fcntl.h>

#include <array>

#include "base/file_io.h"
#include "base/unique_fd.h"

namespace flockfork {

absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path, size_t max_size_bytes) {
  const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeErrnoError("cannot open %s", path.string());
  return ReadToEnd(file.Get(), path.native(), max_size_bytes);
}

absl::StatusOr<std::string> ReadToEnd(int fd, const std::string& name, size_t max_size_bytes) {
  std::string text;
  std::array<char, 16384> buffer;
  while (text.size() <= max_size_bytes) {
    const ssize_t read_bytes = TEMP_FAILURE_RETRY(read(fd, buffer.data(), buffer.size()));
    if (read_bytes < 0) return MakeErrnoError("cannot read %s", name);
    if (read_bytes == 0) return text;
    text.append(buffer.data(), read_bytes);
  }
  return absl::OutOfRangeError(
      absl::StrFormat("%s is larger than the limit of %d bytes", name, max_size_bytes));
}

absl::Status WriteTextFile(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode));
  if (!file.IsValid()) return MakeErrnoError("cannot create %s", path.string());
  return AddContext(WriteFully(file.Get(), std::as_bytes(std::span(text))), path.string());
}

}  // namespace flockfork
