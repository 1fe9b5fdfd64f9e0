#include "guest/own_mappings.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <utility>

#include "memory/image_mapping.h"
#include "memory/userfaultfd_requests.h"

namespace flockfork {
namespace {

constexpr size_t kMaxLineBytes = MappingPart::kMaxLineBytes;

constexpr std::pair<const char*, int> kAdviceByFlag[] = {{" dc", MADV_DONTFORK},
                                                         {" dd", MADV_DONTDUMP},
                                                         {" hg", MADV_HUGEPAGE},
                                                         {" nh", MADV_NOHUGEPAGE}};

std::atomic<int> running_probe_count = 0;
std::atomic<bool> are_probes_excluded = false;

[[gnu::constructor]] void RegisterProbeReset() {
  pthread_atfork(nullptr, nullptr, [] {
    running_probe_count = 0;
    are_probes_excluded = false;
  });
}

class LineReader {
 public:
  explicit LineReader(const char* path) : fd_(open(path, O_RDONLY | O_CLOEXEC)) {}
  LineReader(const LineReader&) = delete;
  ~LineReader() { close(fd_); }

  // Truncates a long line. Returns false at the end of the file.
  bool ReadLine(char (&line)[kMaxLineBytes]) {
    for (size_t length = 0;;) {
      if (offset_ >= size_bytes_) {
        offset_ = 0;
        size_bytes_ = read(fd_, buffer_, sizeof buffer_);
        if (size_bytes_ <= 0) return false;
      }
      const char character = buffer_[offset_++];
      line[length] = '\0';
      if (character == '\n') return true;
      if (length + 1 < kMaxLineBytes) line[length++] = character;
    }
  }

 private:
  int fd_;
  char buffer_[1024] = {};
  ssize_t offset_ = 0;
  ssize_t size_bytes_ = 0;
};

// Tests for kFileMappingRegisterMode without walking page tables, if the kernel permits that.
std::optional<bool> ProbeFileMappingMode(uint64_t address) {
  std::optional<bool> has_mode;
  ++running_probe_count;
  if (!are_probes_excluded) {
    const int fd = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY));
    // In a clone, this code has the mode. That shows whether the probe works.
    if (EnableUserfaultfd(fd) &&
        IsFileMappingProbeResult(ProbeRegistration(
            fd, RoundDown(reinterpret_cast<uint64_t>(&ProbeFileMappingMode), kPageSize)))) {
      const int error_number = ProbeRegistration(fd, address);
      if (IsFileMappingProbeResult(error_number)) has_mode = true;
      if (error_number == EINVAL || error_number == ENOENT) has_mode = false;
    }
    syscall(SYS_close, fd);  // Not a cancellation point.
  }
  --running_probe_count;
  return has_mode;
}

}  // namespace

bool FindMappingPart(AddressRange range, bool reads_flags, MappingPart& part) {
  if (range.size_bytes == 0) return false;
  // Those of /proc/self are empty once the main thread has exited.
  LineReader reader(reads_flags ? "/proc/thread-self/smaps" : "/proc/thread-self/maps");
  for (char line[kMaxLineBytes]; reader.ReadLine(line);) {
    char* field = nullptr;
    const uint64_t start = std::max<uint64_t>(range.address, std::strtoull(line, &field, 16));
    if (*field != '-') continue;
    const uint64_t end = std::min<uint64_t>(range.GetEnd(), std::strtoull(field + 1, &field, 16));
    if (start >= end) continue;
    part.range = {start, end - start};
    part.protection = (field[1] == 'r' ? PROT_READ : 0) | (field[2] == 'w' ? PROT_WRITE : 0) |
                      (field[3] == 'x' ? PROT_EXEC : 0);
    part.is_shared = field[4] == 's';
    const char* name = std::strchr(line, '/');
    part.maps_image = name != nullptr && std::strcmp(name, kImageMappingName) == 0;
    part.maps_inherited_object =
        name != nullptr && std::strcmp(name, "/memfd:flockfork (deleted)") == 0;
    while (reads_flags && reader.ReadLine(part.flags)) {
      if (std::strstr(part.flags, "VmFlags:") != nullptr) return true;
    }
    return !reads_flags;
  }
  return false;
}

void CopyAdvice(const MappingPart& part, uint64_t address) {
  for (const auto& [flag, advice] : kAdviceByFlag) {
    if (std::strstr(part.flags, flag) != nullptr) {
      syscall(SYS_madvise, address, part.range.size_bytes, advice);
    }
  }
}

bool MayStandForFileMapping(AddressRange range) {
  if (const std::optional<bool> has_mode = ProbeFileMappingMode(range.address)) return *has_mode;
  MappingPart part;
  return !FindMappingPart(range, /*reads_flags=*/true, part) ||
         std::strstr(part.flags, " uw") != nullptr;
}

ScopedProbeExclusion::ScopedProbeExclusion() {
  are_probes_excluded = true;
  while (running_probe_count > 0) sched_yield();
}

ScopedProbeExclusion::~ScopedProbeExclusion() { are_probes_excluded = false; }

}  // namespace flockfork
