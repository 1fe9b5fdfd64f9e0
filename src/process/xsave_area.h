// Conversion between this host's XSAVE area and the descriptor's form, which has no offsets.
#pragma once

#include <string>

#include "base/status.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

inline constexpr size_t kLegacyXsaveAreaBytes = 512;
// The one component that a process must request with ARCH_REQ_XCOMP_PERM before it uses it.
inline constexpr uint32_t kAmxTileComponent = 18;

size_t GetMaxXsaveAreaBytes();

// Returns the components that the kernel has enabled (XCR0).
uint64_t GetEnabledXsaveComponents();

// Returns "INDEX:OFFSET+SIZE" for each enabled component after the legacy area.
std::string DescribeXsaveLayout();

proto::ExtendedRegisters SplitXsaveArea(const std::string& area);

// Replaces the registers in `area`, which was read from a thread of this host. Components that
// this host lacks are dropped: placement admits that only for an image that has masked them.
absl::Status FillXsaveArea(const proto::ExtendedRegisters& registers, std::string& area);

}  // namespace flockfork
