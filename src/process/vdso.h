// At boot the kernel patches the vDSO's code for the CPU model. See journal/vdso-identity.md.
#pragma once

#include <string>
#include <string_view>

namespace flockfork {

// Returns the ELF image of this process's vDSO, which is empty if it has none.
std::string_view GetVdsoImage();

// Returns the bytes that identify the build of `image` on every CPU model: all but the code, for
// which the build ID stands. Without a build ID, returns all of `image`.
std::string RemoveVdsoCode(std::string_view image);

// A thread at `offset` of `image` can be inside a patched sequence, whose instructions start at
// other offsets on another CPU model. Returns an equivalent offset at which all of them start one.
size_t FindPortableVdsoOffset(std::string_view image, size_t offset);

}  // namespace flockfork
