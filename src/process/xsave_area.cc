#include "process/xsave_area.h"

#include <cpuid.h>

#include <cstring>
#include <vector>

namespace flockfork {
namespace {

constexpr uint32_t kXsaveLeaf = 0xd;
constexpr size_t kLegacyRegisterBytes = 416;  // The rest of the legacy area is the kernel's.
constexpr size_t kUsedComponentsOffset = kLegacyXsaveAreaBytes;  // XSTATE_BV.
constexpr uint64_t kLegacyComponents = 0x3;                      // x87 and SSE.

struct Component {
  uint32_t index = 0;
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
};

// CPUID traps in a virtual machine, so the results are kept.
const std::vector<Component>& GetComponents() {
  static const auto* const components = [] {
    auto* list = new std::vector<Component>;
    const uint64_t enabled_components = GetEnabledXsaveComponents();
    for (uint32_t index = 2; index < 64; ++index) {
      if ((enabled_components >> index & 1) == 0) continue;
      Component& component = list->emplace_back(Component{.index = index});
      uint32_t ecx = 0;
      uint32_t edx = 0;
      __cpuid_count(kXsaveLeaf, index, component.size_bytes, component.offset, ecx, edx);
    }
    return list;
  }();
  return *components;
}

}  // namespace

size_t GetMaxXsaveAreaBytes() {
  size_t size_bytes = kLegacyXsaveAreaBytes + 64;
  for (const Component& component : GetComponents()) {
    size_bytes = std::max<size_t>(size_bytes, component.offset + component.size_bytes);
  }
  return size_bytes;
}

uint64_t GetEnabledXsaveComponents() {
  uint32_t low = 0;
  uint32_t high = 0;
  asm("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
  return uint64_t{high} << 32 | low;
}

std::string DescribeXsaveLayout() {
  std::string layout = "0:0+512";
  for (const Component& component : GetComponents()) {
    absl::StrAppend(&layout, " ", component.index, ":", component.offset, "+",
                    component.size_bytes);
  }
  return layout;
}

proto::ExtendedRegisters SplitXsaveArea(const std::string& area) {
  proto::ExtendedRegisters registers;
  registers.set_legacy_area(area.substr(0, kLegacyXsaveAreaBytes));
  uint64_t used_components = 0;
  std::memcpy(&used_components, &area[kUsedComponentsOffset], sizeof used_components);
  for (const Component& component : GetComponents()) {
    if ((used_components >> component.index & 1) == 0) continue;
    (*registers.mutable_components())[component.index] =
        area.substr(component.offset, component.size_bytes);
  }
  return registers;
}

absl::Status FillXsaveArea(const proto::ExtendedRegisters& registers, std::string& area) {
  registers.legacy_area().copy(area.data(), kLegacyRegisterBytes);
  uint64_t used_components = kLegacyComponents;
  for (const Component& component : GetComponents()) {
    const auto entry = registers.components().find(component.index);
    if (entry == registers.components().end()) continue;
    if (entry->second.size() != component.size_bytes) {
      return absl::InvalidArgumentError(
          absl::StrFormat("XSAVE component %d has %d bytes, expected %d", component.index,
                          entry->second.size(), component.size_bytes));
    }
    area.replace(component.offset, component.size_bytes, entry->second);
    used_components |= uint64_t{1} << component.index;
  }
  std::memcpy(&area[kUsedComponentsOffset], &used_components, sizeof used_components);
  return absl::OkStatus();
}

}  // namespace flockfork
