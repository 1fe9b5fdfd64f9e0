// At boot the kernel patches the vDSO's code for the CPU model. See journal/vdso-identity.md.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "proto/descriptor.pb.h"
#include "system/procfs.h"

namespace flockfork {

// "rdtscp; nop" and "lfence; rdtsc". Only the second gives a valid time stamp to a thread that
// resumes at the second instruction of either.
inline constexpr char kRdtscpVariant[] = "\x0f\x01\xf9\x66\x90";
inline constexpr char kLfenceVariant[] = "\x0f\xae\xe8\x0f\x31";

// Returns the ELF image of this process's vDSO, which is empty if it has none.
std::string_view GetVdsoImage();
// Returns the offset of each function of that image, by its name with the prefix "__vdso_".
std::map<std::string, uint32_t> ListVdsoFunctions();
// Returns this process's vDSO and its data mappings, in ascending order.
const std::vector<ProcMapping>& GetKernelMappings();

// Returns 0 if the process has no vDSO.
uint64_t FindVdsoAddress(const proto::Descriptor& descriptor);
// Returns the offsets in Descriptor.vdso at which threads and signal frames will resume.
std::vector<uint64_t> ListInterruptedVdsoOffsets(const proto::Descriptor& descriptor);

// Whether the data pages of `vdso` start with the clock offsets of a time namespace.
bool HasTimeNamespaceData(const proto::Vdso& vdso);

// Returns the bytes that identify the build of `image` on every CPU model: all but the code, for
// which the build ID stands. Without a build ID, returns all of `image`.
std::string RemoveVdsoCode(std::string_view image);

// A thread at `offset` of `image` can be inside a patched sequence, whose instructions start at
// other offsets on another CPU model. Returns an equivalent offset at which all of them start one.
size_t FindPortableVdsoOffset(std::string_view image, size_t offset);

}  // namespace flockfork
