// Runs an image on a kernel build other than its parent's. See journal/foreign-vdso.md.
#pragma once

#include <string>
#include <vector>

#include "restore/restorer.h"

namespace flockfork {

// The parent's vDSO stays at its address as ordinary memory, so that calls in progress can return.
// Its entry points jump to this host's vDSO.
class ForeignVdso {
 public:
  // Adds that memory to `descriptor`, and gives this host's vDSO a free address. Neither method has
  // an effect if this host's vDSO can simply replace the parent's.
  static absl::StatusOr<ForeignVdso> AdaptDescriptor(proto::Descriptor& descriptor);

  // Requires the descriptor's mappings and their pager.
  absl::Status WriteMemory(Restorer& restorer) const;

 private:
  struct Patch {
    uint64_t address = 0;
    std::string bytes;
  };

  std::vector<Patch> code_mappings_;
  std::vector<Patch> frame_patches_;
};

}  // namespace flockfork
