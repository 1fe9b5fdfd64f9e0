// The reference ring and the fork barrier, which a guest must not remove. From Linux 6.10 on,
// mseal(2) protects them. On earlier kernels they are below all of the guest's mappings, where a
// seccomp filter can protect them without affecting the programs that the clone executes.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "restore/restorer.h"

namespace flockfork {

// Call it before the first of the guest's mappings exists if
// the kernel lacks mseal(2), and otherwise after the last.
absl::Status MapReferenceRing(const proto::Descriptor& descriptor, Restorer& restorer);

// Returns the address of two inaccessible pages of the clone's descriptor `number`.
absl::StatusOr<uint64_t> MapForkBarrier(int number, Restorer& restorer);

bool HasMseal();

// Returns seccomp instructions that continue past their end for each call that they permit. The
// result is empty if the kernel has mseal(2).
std::vector<sock_filter> MakeSealInstructions();

}  // namespace flockfork
