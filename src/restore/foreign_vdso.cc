#include "restore/foreign_vdso.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "process/platform.h"
#include "process/range_set.h"
#include "process/vdso.h"
#include "restore/descriptor_validation.h"

namespace flockfork {
namespace {

using namespace std::string_literals;

constexpr uint64_t kNearJumpBytes = 5;
// The stubs are within reach of a near jump: at the unused end of the last data page.
constexpr uint64_t kStubBytes = 32;

std::string EncodeValue(auto value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// jmp *0(%rip), followed by its operand.
std::string EncodeAbsoluteJump(uint64_t address) {
  return "\xff\x25\0\0\0\0"s + EncodeValue(address);
}

// The guest's states have the parent kernel's private layout, so no other vDSO may use them. Only
// the query for their size, with opaque_len == ~0, goes to `parent_function_address`.
std::string EncodeGetrandomStub(uint64_t parent_function_address) {
  return "\x49\x83\xf8\xff"s +                            // cmp $-1, %r8
         "\x74\x08" +                                     // je, past the ret
         "\xb8" + EncodeValue(uint32_t{SYS_getrandom}) +  // mov to %eax
         "\x0f\x05\xc3" +                                 // syscall; ret
         EncodeAbsoluteJump(parent_function_address);
}

// These functions test for a time namespace only once, and read no sequence count. A call in
// progress would take the clone's clock offsets for the time.
bool HasUnsequencedRead(const proto::Descriptor& descriptor) {
  std::map<uint64_t, std::string, std::greater<>> names_by_offset = {{0, ""}};
  for (const proto::Vdso::Function& function : descriptor.vdso().functions()) {
    names_by_offset[function.offset()] = function.name();
  }
  return std::ranges::any_of(ListInterruptedVdsoOffsets(descriptor), [&](uint64_t offset) {
    const std::string& name = names_by_offset.lower_bound(offset)->second;
    return name == "__vdso_time" || name == "__vdso_clock_getres";
  });
}

// Neither the stack nor the heap can grow as far as the middle of the largest gap.
uint64_t FindFreeAddress(const proto::Descriptor& descriptor, AddressRange parent_vdso) {
  std::vector<AddressRange> ranges = {parent_vdso};
  for (const proto::Mapping& mapping : descriptor.mappings()) {
    ranges.push_back({mapping.address(), mapping.page_count() * kPageSize});
  }
  const AddressRange gap =
      std::ranges::max(RangeSet(std::move(ranges)).FindGaps({0, kUserAddressLimit + kPageSize}), {},
                       &AddressRange::size_bytes);
  return RoundDown(gap.address + gap.size_bytes / 2, kPageSize);
}

void AddWritableMapping(AddressRange range, proto::Descriptor& descriptor) {
  auto& mappings = *descriptor.mutable_mappings();
  proto::Mapping& mapping = *mappings.Add();
  mapping.set_address(range.address);
  mapping.set_page_count(range.size_bytes / kPageSize);
  mapping.set_protection(PROT_READ | PROT_WRITE);
  std::sort(mappings.pointer_begin(), mappings.pointer_end(),
            [](const auto* left, const auto* right) { return left->address() < right->address(); });
}

// Puts this host's kernel mappings at `address`, and returns that of the vDSO among them.
uint64_t ReplaceKernelMappings(uint64_t address, proto::Descriptor& descriptor) {
  descriptor.clear_kernel_mappings();
  for (const ProcMapping& own_mapping : GetKernelMappings()) {
    proto::KernelMapping& mapping = *descriptor.add_kernel_mappings();
    mapping.set_name(own_mapping.name);
    mapping.set_address(address + own_mapping.range.address - GetKernelMappings()[0].range.address);
    mapping.set_page_count(own_mapping.range.size_bytes / kPageSize);
  }
  return FindVdsoAddress(descriptor);
}

}  // namespace

absl::StatusOr<ForeignVdso> ForeignVdso::AdaptDescriptor(proto::Descriptor& descriptor) {
  const uint64_t parent_address = FindVdsoAddress(descriptor);
  const bool is_same_build = descriptor.platform().vdso_digest() == DetectPlatform().vdso_digest();
  // A call in progress would add the clone's clock offsets to a time of the parent's host.
  const bool needs_parent_data =
      HasTimeNamespaceData(descriptor.vdso()) || HasUnsequencedRead(descriptor);
  if (parent_address == 0 || (is_same_build && !needs_parent_data)) {
    return ForeignVdso();
  }
  const proto::Vdso& vdso = descriptor.vdso();
  if (vdso.data_pages().empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the image needs its parent's kernel build (%s), because the data of that vDSO has an "
        "unknown layout; boot that build",
        descriptor.platform().kernel_release()));
  }
  std::string bytes;
  for (const std::string& page : vdso.data_pages()) {
    bytes += page + std::string(kPageSize - page.size(), '\0');
  }
  const uint64_t data_bytes = bytes.size();
  bytes += vdso.image();
  bytes.resize(RoundUp(bytes.size(), kPageSize));

  // A call that has stopped within the bytes of a jump continues in an unpatched copy.
  ForeignVdso result;
  const AddressRange parent_range{parent_address - data_bytes, bytes.size()};
  const uint64_t free_address = FindFreeAddress(descriptor, parent_range);
  const uint64_t unpatched_address = free_address + data_bytes;
  result.code_mappings_.push_back({free_address, bytes});
  const auto relocate_address = [&](uint64_t address) {
    const uint64_t offset = address - parent_address;
    for (const proto::Vdso::Function& function : vdso.functions()) {
      if (offset > function.offset() && offset < function.offset() + kNearJumpBytes)
        return unpatched_address + offset;
    }
    return address;
  };
  for (proto::Thread& thread : *descriptor.mutable_threads()) {
    user_regs_struct registers{};
    std::memcpy(&registers, thread.registers().data(), sizeof registers);
    registers.rip = relocate_address(registers.rip);
    thread.set_registers(&registers, sizeof registers);
  }
  for (const proto::Vdso::SignalReturn& saved_rip : vdso.signal_returns()) {
    if (const uint64_t address = relocate_address(saved_rip.value());
        address != saved_rip.value()) {
      result.frame_patches_.push_back({saved_rip.address(), EncodeValue(address)});
    }
  }

  const uint64_t host_address = ReplaceKernelMappings(free_address + bytes.size(), descriptor);
  const std::map<std::string, uint32_t> host_offsets = ListVdsoFunctions();
  for (uint64_t stub_offset = data_bytes;
       const proto::Vdso::Function& function : vdso.functions()) {
    const std::string& name = function.name();
    const bool is_getrandom = name == "__vdso_getrandom";
    if (!is_getrandom && !host_offsets.contains(name)) continue;
    const std::string stub = is_getrandom
                                 ? EncodeGetrandomStub(unpatched_address + function.offset())
                                 : EncodeAbsoluteJump(host_address + host_offsets.at(name));
    stub_offset -= kStubBytes;
    bytes.replace(stub_offset, stub.size(), stub);
    const uint64_t entry_offset = data_bytes + function.offset();
    bytes.replace(
        entry_offset, kNearJumpBytes,
        "\xe9"s + EncodeValue(static_cast<uint32_t>(stub_offset - entry_offset - kNearJumpBytes)));
  }
  result.code_mappings_.push_back({parent_range.address, std::move(bytes)});
  for (const Patch& mapping : result.code_mappings_) {
    AddWritableMapping({mapping.address, mapping.bytes.size()}, descriptor);
  }
  FF_RETURN_IF_ERROR(ValidateDescriptor(descriptor));
  return result;
}

absl::Status ForeignVdso::WriteMemory(Restorer& restorer) const {
  const Tracee& leader = restorer.GetThreads().front();
  for (const auto& [address, bytes] : code_mappings_) {
    FF_RETURN_IF_ERROR(leader.WriteMemory(address, bytes.data(), bytes.size()));
    restorer.GetProgram().AddCall("mprotect of the parent's vDSO", SYS_mprotect, address,
                                  bytes.size(), PROT_READ | PROT_EXEC);
  }
  for (const auto& [address, bytes] : frame_patches_) {
    FF_RETURN_IF_ERROR(leader.WriteMemory(address, bytes.data(), bytes.size()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
