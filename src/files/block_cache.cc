#include "files/block_cache.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include "base/file_io.h"
#include "base/page.h"
#include "base/unique_fd.h"
#include "files/disk_space_watch.h"

namespace flockfork {
namespace {

constexpr size_t kMaxQueryHashCount = size_t{1} << 20;

std::string GetBlockName(uid_t uid, const std::string& digest) {
  return absl::StrCat(uid, "-", absl::BytesToHexString(digest));
}

size_t HashQuery(uid_t uid, const proto::FileQuery& query) {
  return absl::HashOf(uid, query.path(), query.block_index(), query.expected_version().size_bytes(),
                      query.expected_version().modification_time_ns());
}

}  // namespace

std::string ComputeDigest(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

void BlockCache::StoreBlock(uid_t uid, const proto::FileAnswer& answer, const std::string& data) {
  const std::string name = GetBlockName(uid, answer.digest());
  const uint64_t available_bytes = get_available_bytes_();
  bool is_written = false;
  if (data.size() <= available_bytes) {
    mkdir(directory_.c_str(), S_IRWXU);
    // Concurrent writers of one name write equal bytes, so none may truncate the file.
    const UniqueFd file(open((directory_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    is_written = WriteFully(file.Get(), std::as_bytes(std::span(data))).ok();
  }
  absl::ReleasableMutexLock lock(&mutex_);
  if (is_written && !blocks_by_name_.contains(name)) {
    blocks_by_name_[name] = blocks_.insert(blocks_.end(), {name, data.size()});
    size_bytes_ += RoundUp(data.size(), kPageSize);
  }
  if (query_hashes_.size() == kMaxQueryHashCount) query_hashes_.clear();
  if (is_written) query_hashes_.insert(HashQuery(uid, answer.query()));
  // Results and logs keep three quarters of the room.
  std::vector<std::string> names =
      EvictBlocks(std::min(limit_bytes_, (size_bytes_ + available_bytes) / 4));
  if (!blocks_by_name_.contains(name)) names.push_back(name);
  lock.Release();
  block_added_.NotifyAll();
  if (!names.empty()) SampleDiskSpace(directory_);
  for (const std::string& evicted_name : names) unlink((directory_ / evicted_name).c_str());
}

std::vector<std::string> BlockCache::EvictBlocks(uint64_t max_bytes) {
  std::vector<std::string> names;
  while (size_bytes_ > max_bytes) ForgetBlock(names.emplace_back(blocks_.front().name));
  return names;
}

void BlockCache::ForgetBlock(const std::string& name) {
  const auto entry = blocks_by_name_.extract(name);
  if (entry.empty()) return;
  size_bytes_ -= RoundUp(entry.mapped()->size_bytes, kPageSize);
  blocks_.erase(entry.mapped());
}

bool BlockCache::WaitForBlock(uid_t uid, const std::string& digest, TimePoint deadline) {
  const std::string name = GetBlockName(uid, digest);
  const absl::MutexLock lock(&mutex_);
  return block_added_.WaitUntil(mutex_, deadline, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return blocks_by_name_.contains(name);
  });
}

std::optional<std::string> BlockCache::ReadBlock(uid_t uid, const std::string& digest,
                                                 uint64_t offset, uint64_t max_bytes) {
  const std::string name = GetBlockName(uid, digest);
  absl::ReleasableMutexLock lock(&mutex_);
  const auto entry = blocks_by_name_.find(name);
  if (entry == blocks_by_name_.end() || offset > entry->second->size_bytes) return std::nullopt;
  blocks_.splice(blocks_.end(), blocks_, entry->second);
  std::string data(entry->second->size_bytes, '\0');
  lock.Release();

  const UniqueFd file(open((directory_ / name).c_str(), O_RDONLY | O_NOATIME | O_CLOEXEC));
  const auto read_bytes = ReadFullyAt(file.Get(), 0, std::as_writable_bytes(std::span(data)));
  if (read_bytes.ok() && *read_bytes == data.size() && ComputeDigest(data) == digest) {
    return data.substr(offset, max_bytes);
  }
  const absl::MutexLock removal_lock(&mutex_);
  ForgetBlock(name);
  return std::nullopt;
}

bool BlockCache::IsLikelyCached(uid_t uid, const proto::FileQuery& query) const {
  const absl::MutexLock lock(&mutex_);
  return query_hashes_.contains(HashQuery(uid, query));
}

}  // namespace flockfork
