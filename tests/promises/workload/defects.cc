// Linker wrappers that make Flockfork appear to break the promise that PROMISE_DEFECT names. The
// workload and the checker are unchanged, so a test can show that they notice.
#include <flockfork.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <span>
#include <string_view>

#include "content.h"

namespace {

using flockfork::promises::kPageSize;

std::span<uint8_t> image;  // The workload's first mapping.

bool HasDefect(std::string_view name) {
  const char* defect = std::getenv("PROMISE_DEFECT");  // NOLINT(concurrency-mt-unsafe)
  return defect != nullptr && name == defect;
}

std::span<uint8_t> FindNonzeroPage() {
  const auto offset = std::ranges::find_if(image, [](uint8_t byte) { return byte != 0; });
  return image.subspan((offset - image.begin()) / kPageSize * kPageSize, kPageSize);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" {

decltype(mmap) __real_mmap;
decltype(ff_fork_with_flags) __real_ff_fork_with_flags;
decltype(ff_commit_result) __real_ff_commit_result;
decltype(ff_join_clones) __real_ff_join_clones;

void* __wrap_mmap(void* address, size_t size, int protection, int flags, int fd, off_t offset) {
  void* result = __real_mmap(address, size, protection, flags, fd, offset);
  if (image.empty()) image = {static_cast<uint8_t*>(result), size};
  return result;
}

int __wrap_ff_fork_with_flags(const ff_fork_options* options, uint32_t flags,
                              ff_cluster** cluster) {
  const int id = __real_ff_fork_with_flags(options, flags, cluster);
  if (id == 0 && HasDefect("false-failure")) return -ETIMEDOUT;
  if (id != 2) return id;
  if (HasDefect("wrong-page")) FindNonzeroPage()[100] ^= 1;
  if (HasDefect("zeroed-page")) std::ranges::fill(FindNonzeroPage(), 0);
  return HasDefect("duplicate-id") ? 1 : id;
}

int __wrap_ff_commit_result(ff_cluster* cluster, const void* data, size_t size) {
  if (HasDefect("lost-result") && ff_get_member_id(cluster) == 2) return 0;
  const int result = __real_ff_commit_result(cluster, data, size);
  return result == -EALREADY && HasDefect("double-commit") ? 0 : result;
}

int __wrap_ff_join_clones(ff_cluster* cluster, int timeout_ms) {
  const int count = __real_ff_join_clones(cluster, timeout_ms);
  return count > 0 && HasDefect("double-count") ? count + 1 : count;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
