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

constexpr uint64_t kMaxHandlerStackBytes = uint64_t{64} << 10;
// For each thread: its present stack, and those that its handlers have interrupted.
constexpr size_t kMaxStackCount = 4;
constexpr uint64_t kUserSegments = 0x002b'0000'0000'0033;  // ss and cs, as in REG_CSGSFS.

// Returns the words from `address` on. In a clone they end at an unfetched page, whose frames the
// first fork has moved.
std::vector<uint64_t> ReadStack(std::span<const GuestMapping> mappings, uint64_t address,
                                SnapshotProcess& snapshot) {
  const GuestMapping* mapping = FindMapping(mappings, address);
  if (mapping == nullptr || mapping->is_shared || mapping->copy != nullptr) return {};
  std::vector<uint64_t> words(std::min(kMaxHandlerStackBytes, mapping->range.GetEnd() - address) /
                              sizeof(uint64_t));
  words.resize(snapshot.ReadResidentBytes(address, std::as_writable_bytes(std::span(words))) /
               sizeof(uint64_t));
  return words;
}

}  // namespace

absl::Status MoveSignalFramesToPortableInstructions(std::span<const GuestMapping> mappings,
                                                    const proto::Descriptor& descriptor,
                                                    SnapshotProcess& snapshot) {
  const auto vdso = std::ranges::find(mappings, "[vdso]", &GuestMapping::name);
  if (vdso == mappings.end()) return absl::OkStatus();
  for (const proto::Thread& thread : descriptor.threads()) {
    user_regs_struct registers{};
    std::memcpy(&registers, thread.registers().data(), sizeof registers);
    std::vector<uint64_t> stack_pointers = {registers.rsp};
    for (size_t stack_index = 0; stack_index < std::min(stack_pointers.size(), kMaxStackCount);
         ++stack_index) {
      const uint64_t address = RoundDown(stack_pointers[stack_index], sizeof(uint64_t));
      const std::vector<uint64_t> words = ReadStack(mappings, address, snapshot);
      for (size_t index = 0; index + REG_CSGSFS < words.size(); ++index) {
        if (words[index + REG_CSGSFS] != kUserSegments) continue;
        stack_pointers.push_back(words[index + REG_RSP]);
        const uint64_t offset = words[index + REG_RIP] - vdso->range.address;
        const uint64_t portable_offset = FindPortableVdsoOffset(GetVdsoImage(), offset);
        if (portable_offset == offset) continue;
        FF_RETURN_IF_ERROR(snapshot.WriteWord(address + (index + REG_RIP) * sizeof(uint64_t),
                                              vdso->range.address + portable_offset));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
