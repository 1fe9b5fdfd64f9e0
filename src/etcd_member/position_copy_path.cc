#include "etcd_member/position_copy_path.h"

#include <absl/strings/str_format.h>
#include <isa-l/crc64.h>

namespace flockfork {

std::filesystem::path GetPositionCopyPath(const std::filesystem::path& runtime_directory,
                                          const std::string& address) {
  std::error_code error;
  const std::string key = weakly_canonical(absolute(runtime_directory) / address, error);
  const uint64_t hash =
      crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(key.data()), key.size());
  return absl::StrFormat("/dev/shm/flockfork-etcd-position-%s-%016x", address, hash);
}

}  // namespace flockfork
