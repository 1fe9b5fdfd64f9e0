#pragma once

#include <span>

#include "checkpoint/memory/mapping_capture.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Fills loaded_libraries from the list of glibc's dynamic linker in `memory`. If the guest is a
// clone, `inherited_libraries` are those of its own descriptor, whose mappings have no file.
void DescribeLoadedLibraries(std::span<const GuestMapping> mappings, ByteSource& memory,
                             std::span<const proto::LoadedLibrary> inherited_libraries,
                             proto::Descriptor& descriptor);

}  // namespace flockfork
