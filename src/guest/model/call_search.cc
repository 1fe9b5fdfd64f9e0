#include "guest/model/call_search.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <utility>

namespace flockfork::guest {
namespace {

// Each of these is followed by a 32-bit displacement.
constexpr std::string_view kDirectCall = "\xe8";
constexpr std::string_view kDirectJump = "\xe9";
constexpr std::string_view kIndirectCall = "\xff\x15";
constexpr std::string_view kIndirectJump = "\xff\x25";

constexpr std::string_view kEndBranch = "\xf3\x0f\x1e\xfa";
constexpr std::string_view kBoundPrefix = "\xf2";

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

// Removes those of `prefixes` with which `code` starts, in their order.
void RemovePrefixes(std::string_view& code, std::initializer_list<std::string_view> prefixes) {
  for (const std::string_view prefix : prefixes) {
    if (code.starts_with(prefix)) code.remove_prefix(prefix.size());
  }
}

// Returns the entry of the global offset table through which the code at `address` leaves at once,
// or null. It follows only jumps within `code`.
const char* FindStubSlot(std::string_view code, const char* address) {
  constexpr int kMaxJumpCount = 3;
  for (int count = 0; count < kMaxJumpCount && address >= code.begin() && address < code.end();
       ++count) {
    std::string_view stub(address, code.end());
    RemovePrefixes(stub, {kEndBranch, kBoundPrefix});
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

// If the function `code` only stores a constant in a variable or increments it, returns the address
// by which the module refers to that variable. Otherwise returns null.
const char* DecodeFlagUpdate(std::string_view code) {
  using std::string_view_literals::operator""sv;
  constexpr std::string_view kLockPrefix = "\xf0";
  constexpr std::string_view kWidePrefix = "\x48";
  constexpr std::string_view kFrameEntry = "\x55\x48\x89\xe5";
  constexpr size_t kInstructionBytes = 6;  // An opcode and a displacement.
  RemovePrefixes(code, {kEndBranch});
  const std::string_view exit = code.starts_with(kFrameEntry) ? "\x5d\xc3" : "\xc3";
  RemovePrefixes(code, {kFrameEntry, kLockPrefix, kWidePrefix});
  if (!code.ends_with(exit)) return nullptr;
  code.remove_suffix(exit.size());
  if (code.ends_with('\x90')) code.remove_suffix(1);  // The nop of unoptimized code.
  if (code.size() < kInstructionBytes) return nullptr;
  std::string_view rest(code.begin() + kInstructionBytes, code.end());
  // mov, movb, add and inc, each with the size of its immediate operand.
  for (const auto& [opcode, size_bytes] :
       {std::pair{"\xc7\x05"sv, size_t{4}}, {"\xc6\x05", 1}, {"\x83\x05", 1}, {"\xff\x05", 0}}) {
    const char* const target = DecodeTarget(code, opcode);
    if (target != nullptr && rest.size() == size_bytes) return target + size_bytes;
  }
  // mov or lea puts the address into rax, and inc or add follows.
  RemovePrefixes(rest, {kLockPrefix, kWidePrefix});
  if (rest != "\xff\x00"sv && rest != "\x83\x00\x01"sv) return nullptr;
  const char* const slot = DecodeTarget(code, "\x8b\x05");
  return slot != nullptr ? slot : DecodeTarget(code, "\x8d\x05");
}

const UnwindHeader* FindUnwindTable(const LoadedModule& module) {
  const auto* header = static_cast<const UnwindHeader*>(module.GetUnwindHeader());
  return header != nullptr && std::ranges::equal(header->prefix, kUnwindHeaderPrefix) ? header
                                                                                      : nullptr;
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

  // Whether a function that refers to `variable` calls one of the names.
  bool SearchUsers(const char* variable) const {
    return std::ranges::any_of(entries_, [&](const UnwindEntry& entry) {
      const std::string_view code = FindFunction(header_address_ + entry.function_offset);
      // The displacement of a comparison precedes an operand of one byte.
      return (RefersToConstant(code, variable) || RefersToConstant(code, variable - 1)) &&
             SearchBody(code.data(), /*depth=*/1);
    });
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
  const UnwindHeader* const header = FindUnwindTable(module);
  if (header == nullptr) return false;
  return CallSearch(module, *header, names)
      .SearchFunction(reinterpret_cast<const char*>(function), /*depth=*/1);
}

const char* FindUpdatedFlag(const LoadedModule& module, void (*function)()) {
  const UnwindHeader* const header = FindUnwindTable(module);
  if (header == nullptr) return nullptr;
  const auto* const address = reinterpret_cast<const char*>(function);
  const std::string_view code = CallSearch(module, *header, {}).FindFunction(address);
  return code.data() == address ? DecodeFlagUpdate(code) : nullptr;
}

bool IsUsedByCaller(const LoadedModule& module, const char* variable,
                    std::span<const std::string_view> names) {
  bool has_import = false;
  module.VisitImports([&](const LoadedModule::Import& import) {
    has_import |= std::ranges::count(names, import.name) > 0;
  });
  const UnwindHeader* const header = FindUnwindTable(module);
  return has_import && header != nullptr &&
         CallSearch(module, *header, names).SearchUsers(variable);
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
