#include "map/resident/file_checksums.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <isa-l/crc64.h>

#include <vector>

#include "base/file_io.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr size_t kChunkBytes = 1 << 20;
// A later write can get an equal change time for this long, on the coarsest file system.
constexpr int64_t kTimestampResolutionNs = 2'000'000'000;

int64_t ReadModificationTime(const std::string& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return ToNanoseconds(status.st_mtim);
}

}  // namespace

void FileChecksums::AddFile(const std::string& key, const std::string& path,
                            const FileVersion& version, const std::stop_token& stop_token) {
  if (FindEntry(key).has_value()) return;
  const std::optional<Entry> entry = ReadEntry(path, version, stop_token);
  const absl::MutexLock lock(&mutex_);
  if (entry.has_value()) entries_[key] = *entry;
}

bool FileChecksums::HasSameContents(const std::string& key, const std::string& path,
                                    const FileVersion& version) {
  const std::optional<Entry> earlier = FindEntry(key);
  if (!earlier.has_value()) return false;
  if (version == earlier->version) return true;
  if (version.inode != earlier->version.inode ||
      version.size_bytes != earlier->version.size_bytes ||
      ReadModificationTime(path) != earlier->modification_time_ns) {
    return false;
  }
  const bool is_version_final =
      absl::GetCurrentTimeNanos() > version.change_time_ns + kTimestampResolutionNs;
  const std::optional<Entry> current = ReadEntry(path, version, {});
  if (!current.has_value() || current->checksum != earlier->checksum) return false;
  const absl::MutexLock lock(&mutex_);
  if (is_version_final) entries_[key].version = version;
  return true;
}

std::optional<FileChecksums::Entry> FileChecksums::ReadEntry(const std::string& path,
                                                             const FileVersion& version,
                                                             const std::stop_token& stop_token) {
  const UniqueFd fd(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const auto has_version = [&] { return ReadFileVersion(AT_FDCWD, path.c_str()) == version; };
  if (!fd.IsValid() || !has_version()) return std::nullopt;
  Entry entry{version, ReadModificationTime(path)};
  std::vector<uint8_t> chunk(std::min<uint64_t>(kChunkBytes, version.size_bytes));
  for (uint64_t offset = 0; offset < version.size_bytes; offset += chunk.size()) {
    const absl::StatusOr<size_t> byte_count =
        ReadFullyAt(fd.Get(), offset, std::as_writable_bytes(std::span(chunk)));
    if (!byte_count.ok() || stop_token.stop_requested()) return std::nullopt;
    entry.checksum = crc64_ecma_refl(entry.checksum, chunk.data(), *byte_count);
  }
  return has_version() ? std::optional(entry) : std::nullopt;
}

std::optional<FileChecksums::Entry> FileChecksums::FindEntry(const std::string& key) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace flockfork
