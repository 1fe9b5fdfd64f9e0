#include "checkpoint/threads/signal_frames.h"

#include <sys/user.h>
#include <ucontext.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/status.h"
#include "process/vdso.h"

namespace flockfork {
namespace {

// A mapping that extends further above a stack pointer can be a heap with a coroutine's stack.
constexpr uint64_t kMaxOrdinaryStackBytes = uint64_t{8} << 20;
constexpr uint64_t kChunkBytes = uint64_t{64} << 10;
constexpr uint64_t kUserSegments = 0x002b'0000'0000'0033;  // ss and cs, as in REG_CSGSFS.
constexpr uint64_t kSegmentsOffset = REG_CSGSFS * sizeof(uint64_t);
// For each thread: its present stack, and those that its handlers have interrupted.
constexpr size_t kMaxStackCount = 4;

// Returns the addresses from the stack pointer `address` on that can hold signal frames.
AddressRange FindStackRange(std::span<const GuestMapping> mappings, const proto::Thread& thread,
                            uint64_t thread_pointer, uint64_t address) {
  const GuestMapping* mapping = FindMapping(mappings, address);
  if (mapping == nullptr || mapping->is_shared || mapping->copy != nullptr) return {};
  uint64_t size_bytes = mapping->range.GetEnd() - address;
  if (const uint64_t offset = address - thread.signal_stack_address();
      offset < thread.signal_stack_bytes()) {
    size_bytes = std::min(size_bytes, thread.signal_stack_bytes() - offset);
  } else if (thread_pointer - address < size_bytes) {
    size_bytes = thread_pointer - address;  // glibc keeps the thread's descriptor atop its stack.
  }
  return {address, size_bytes > kMaxOrdinaryStackBytes ? kChunkBytes : size_bytes};
}

// Appends the stack pointers that the frames in `stack` have saved, unless they lie in `stack`.
absl::Status MoveFrames(AddressRange stack, uint64_t vdso_address, SnapshotProcess& snapshot,
                        std::vector<uint64_t>& stack_pointers, proto::Vdso& vdso) {
  std::vector<uint64_t> words((kChunkBytes + kSegmentsOffset) / sizeof(uint64_t));
  const std::span<std::byte> buffer = std::as_writable_bytes(std::span(words));
  for (uint64_t address = stack.address; address < stack.GetEnd();) {
    const size_t read_bytes = snapshot.ReadResidentBytes(
        address, buffer.first(std::min(buffer.size(), stack.GetEnd() - address)));
    for (size_t index = 0; index + REG_CSGSFS < read_bytes / sizeof(uint64_t); ++index) {
      if (words[index + REG_CSGSFS] != kUserSegments) continue;
      if (words[index + REG_RSP] - stack.address >= stack.size_bytes) {
        stack_pointers.push_back(words[index + REG_RSP]);
      }
      const uint64_t offset = words[index + REG_RIP] - vdso_address;
      const uint64_t portable_offset = FindPortableVdsoOffset(GetVdsoImage(), offset);
      if (offset >= GetVdsoImage().size()) continue;
      proto::Vdso::SignalReturn& saved_rip = *vdso.add_signal_returns();
      saved_rip.set_address(address + (index + REG_RIP) * sizeof(uint64_t));
      saved_rip.set_value(vdso_address + portable_offset);
      if (portable_offset == offset) continue;
      FF_RETURN_IF_ERROR(snapshot.WriteWord(saved_rip.address(), saved_rip.value()));
    }
    // In a clone, a read ends at an unfetched page, whose frames the first fork has moved.
    address = read_bytes >= kChunkBytes ? address + kChunkBytes
                                        : RoundUp(address + read_bytes + 1, kPageSize);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status MoveSignalFramesToPortableInstructions(std::span<const GuestMapping> mappings,
                                                    proto::Descriptor& descriptor,
                                                    SnapshotProcess& snapshot) {
  const auto vdso = std::ranges::find(mappings, "[vdso]", &GuestMapping::name);
  if (vdso == mappings.end()) return absl::OkStatus();
  for (const proto::Thread& thread : descriptor.threads()) {
    user_regs_struct registers{};
    std::memcpy(&registers, thread.registers().data(), sizeof registers);
    std::vector<uint64_t> stack_pointers = {registers.rsp};
    for (size_t index = 0; index < std::min(stack_pointers.size(), kMaxStackCount); ++index) {
      const AddressRange stack = FindStackRange(mappings, thread, registers.fs_base,
                                                RoundDown(stack_pointers[index], sizeof(uint64_t)));
      FF_RETURN_IF_ERROR(MoveFrames(stack, vdso->range.address, snapshot, stack_pointers,
                                    *descriptor.mutable_vdso()));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
