#include "guest/model/call_search.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace flockfork::guest {
namespace {

// Each of these is followed by a 32-bit displacement.
constexpr std::string_view kDirectCall = "\xe8";
constexpr std::string_view kDirectJump = "\xe9";
constexpr std::string_view kIndirectCall = "\xff\x15";
constexpr std::string_view kIndirectJump = "\xff\x25";

// The start of a section .eh_frame_hdr whose table has the encoding that all linkers use.
constexpr std::string_view kUnwindHeaderPrefix = "\x01\x1b\x03\x3b";

struct UnwindHeader {
  char prefix[4];
  int32_t frames_offset;
  uint32_t entry_count;
};

struct UnwindEntry {
  int32_t function_offset;  // From the header.
  int32_t frame_offset;
};

// If `code` starts with `opcode`, returns the address that the displacement after it gives.
const char* DecodeTarget(std::string_view code, std::string_view opcode) {
  int32_t displacement = 0;
  const size_t size_bytes = opcode.size() + sizeof displacement;
  if (code.size() < size_bytes || !code.starts_with(opcode)) return nullptr;
  std::memcpy(&displacement, &code[opcode.size()], sizeof displacement);
  return reinterpret_cast<const char*>(reinterpret_cast<uintptr_t>(code.data()) + size_bytes +
                                       displacement);
}

// Returns the entry of the global offset table through which the code at `address` leaves at once,
// or null. It follows only jumps within `code`.
const char* FindStubSlot(std::string_view code, const char* address) {
  constexpr int kMaxJumpCount = 3;
  for (int count = 0; count < kMaxJumpCount && address >= code.begin() && address < code.end();
       ++count) {
    std::string_view stub(address, code.end());
    for (const std::string_view prefix : {"\xf3\x0f\x1e\xfa", "\xf2"}) {  // endbr64 and bnd.
      if (stub.starts_with(prefix)) stub.remove_prefix(prefix.size());
    }
    if (const char* slot = DecodeTarget(stub, kIndirectJump); slot != nullptr) return slot;
    address = DecodeTarget(stub, kDirectJump);
  }
  return nullptr;
}

// Position-dependent code has the address itself, and other code a displacement.
bool RefersToConstant(std::string_view code, const char* constant) {
  const auto address = reinterpret_cast<uintptr_t>(constant);
  for (; code.size() >= sizeof(uint32_t); code.remove_prefix(1)) {
    uint32_t operand = 0;
    std::memcpy(&operand, code.data(), sizeof operand);
    if (operand == address || DecodeTarget(code, /*opcode=*/"") == constant) return true;
  }
  return false;
}

class CallSearch {
 public:
  CallSearch(const LoadedModule& module, const UnwindHeader& header,
             std::span<const std::string_view> names)
      : module_(module),
        header_address_(reinterpret_cast<const char*>(&header)),
        entries_(reinterpret_cast<const UnwindEntry*>(&header + 1), header.entry_count),
        names_(names) {}

  // NOLINTNEXTLINE(misc-no-recursion): `depth` limits it.
  bool SearchFunction(const char* address, int depth) const {
    const std::string_view function = FindFunction(address);
    if (function.empty()) return false;
    if (const char* slot = FindStubSlot(function, address)) return SearchSlot(slot, depth);
    return SearchBody(address, depth);
  }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): `depth` limits it.
  bool SearchBody(const char* address, int depth) const {
    const std::string_view function = FindFunction(address);
    if (function.data() != address || depth < 0) return false;
    for (std::string_view code = function; !code.empty(); code.remove_prefix(1)) {
      for (const std::string_view opcode : {kIndirectCall, kIndirectJump}) {
        const char* slot = DecodeTarget(code, opcode);
        if (slot != nullptr && SearchSlot(slot, depth - 1)) return true;
      }
      for (const std::string_view opcode : {kDirectCall, kDirectJump}) {
        const char* target = DecodeTarget(code, opcode);
        if (target != nullptr && SearchFunction(target, depth - 1)) return true;
      }
    }
    return false;
  }

  // Returns the code that the frame description of `address` covers, or none.
  std::string_view FindFunction(const char* address) const {
    constexpr size_t kSizeFieldOffset = 12;
    const auto next = std::ranges::upper_bound(entries_, address - header_address_, {},
                                               &UnwindEntry::function_offset);
    if (next == entries_.begin()) return {};
    uint32_t size_bytes = 0;
    std::memcpy(&size_bytes, header_address_ + next[-1].frame_offset + kSizeFieldOffset,
                sizeof size_bytes);
    const std::string_view code(header_address_ + next[-1].function_offset, size_bytes);
    return address < code.end() ? code : std::string_view();
  }

  // A library calls its own exported functions through such entries too.
  // NOLINTNEXTLINE(misc-no-recursion): `depth` limits it.
  bool SearchSlot(const char* slot, int depth) const {
    const std::string_view name = module_.GetSlotName(slot);
    if (name.empty()) return false;
    const auto* definition = static_cast<const char*>(module_.FindSymbol(name));
    return definition != nullptr ? SearchBody(definition, depth)
                                 : std::ranges::count(names_, name) > 0;
  }

  const LoadedModule& module_;
  const char* header_address_;
  std::span<const UnwindEntry> entries_;
  std::span<const std::string_view> names_;
};

}  // namespace

bool CallsImportedFunction(const LoadedModule& module, void (*function)(),
                           std::span<const std::string_view> names) {
  const auto* header = static_cast<const UnwindHeader*>(module.GetUnwindHeader());
  if (header == nullptr || !std::ranges::equal(header->prefix, kUnwindHeaderPrefix)) return false;
  return CallSearch(module, *header, names)
      .SearchFunction(reinterpret_cast<const char*>(function), /*depth=*/1);
}

size_t FindCallsNearConstant(const LoadedModule& module, const void* slot, const char* constant,
                             std::span<const void*> return_addresses) {
  constexpr size_t kMaxDistanceBytes = 2048;
  size_t count = 0;
  module.VisitSegments(PF_R | PF_X, [&](std::span<char> bytes) {
    const std::string_view code(bytes.data(), bytes.size());
    for (size_t offset = 0; offset < code.size() && count < return_addresses.size(); ++offset) {
      const std::string_view rest(&code[offset], code.end());
      const char* const target = DecodeTarget(rest, kDirectCall);
      const bool is_direct = target != nullptr;
      if ((is_direct ? FindStubSlot(code, target) : DecodeTarget(rest, kIndirectCall)) != slot) {
        continue;
      }
      const std::string_view neighbourhood(
          &code[offset - std::min(offset, kMaxDistanceBytes)],
          code.data() + std::min(code.size(), offset + kMaxDistanceBytes));
      if (!RefersToConstant(neighbourhood, constant)) continue;
      return_addresses[count++] =
          rest.data() + (is_direct ? kDirectCall : kIndirectCall).size() + sizeof(int32_t);
    }
  });
  return count;
}

}  // namespace flockfork::guest
