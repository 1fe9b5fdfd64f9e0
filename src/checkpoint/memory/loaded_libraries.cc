#include "checkpoint/memory/loaded_libraries.h"

#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "process/kernel_time.h"

namespace flockfork {
namespace {

constexpr size_t kMaxLibraryCount = 8192;
constexpr size_t kMaxDynamicEntryCount = 1024;
constexpr size_t kLinkMapWordCount = 256;  // Exceeds glibc's private struct link_map.

class LinkerListReader {
 public:
  LinkerListReader(std::span<const GuestMapping> mappings, ByteSource& memory)
      : mappings_(mappings), memory_(memory) {}

  // Returns fewer values at the end of a mapping, and none if the memory is unreadable.
  template <typename Value>
  std::vector<Value> ReadValues(uint64_t address, size_t count) const {
    const GuestMapping* const mapping = FindMapping(mappings_, address);
    if (mapping == nullptr || (mapping->protection & PROT_READ) == 0) return {};
    std::vector<Value> values(std::min(count, (mapping->range.GetEnd() - address) / sizeof(Value)));
    if (!memory_.ReadBytes(address, std::as_writable_bytes(std::span(values))).ok()) return {};
    return values;
  }

  // Returns the address of the first struct link_map, or 0 for a static program.
  uint64_t FindFirstLinkMap(const std::string& auxiliary_vector) const {
    const uint64_t headers_address = GetAuxiliaryValue(auxiliary_vector, AT_PHDR);
    const auto headers = ReadValues<Elf64_Phdr>(
        headers_address, std::min<size_t>(GetAuxiliaryValue(auxiliary_vector, AT_PHNUM), PN_XNUM));
    const auto self = std::ranges::find(headers, PT_PHDR, &Elf64_Phdr::p_type);
    const auto dynamic = std::ranges::find(headers, PT_DYNAMIC, &Elf64_Phdr::p_type);
    if (self == headers.end() || dynamic == headers.end()) return 0;
    const auto entries = ReadValues<Elf64_Dyn>(
        headers_address - self->p_vaddr + dynamic->p_vaddr,
        std::min(dynamic->p_memsz / sizeof(Elf64_Dyn), kMaxDynamicEntryCount));
    const auto debug = std::ranges::find(entries, DT_DEBUG, &Elf64_Dyn::d_tag);
    if (debug == entries.end()) return 0;
    const auto list = ReadValues<r_debug>(debug->d_un.d_ptr, 1);
    return list.empty() ? 0 : reinterpret_cast<uint64_t>(list.front().r_map);
  }

 private:
  static uint64_t GetAuxiliaryValue(const std::string& bytes, uint64_t type) {
    Elf64_auxv_t entry{};
    for (size_t offset = 0; offset + sizeof entry <= bytes.size(); offset += sizeof entry) {
      std::memcpy(&entry, &bytes[offset], sizeof entry);
      if (entry.a_type == type) return entry.a_un.a_val;
    }
    return 0;
  }

  std::span<const GuestMapping> mappings_;
  ByteSource& memory_;
};

}  // namespace

void DescribeLoadedLibraries(std::span<const GuestMapping> mappings, ByteSource& memory,
                             std::span<const proto::LoadedLibrary> inherited_libraries,
                             proto::Descriptor& descriptor) {
  struct LinkMap {
    uint64_t address = 0;
    uint64_t dynamic_address = 0;
    const GuestMapping* mapping = nullptr;
    std::vector<uint64_t> words;
  };
  constexpr size_t kDynamicIndex = offsetof(link_map, l_ld) / sizeof(uint64_t);
  constexpr size_t kNextIndex = offsetof(link_map, l_next) / sizeof(uint64_t);
  const LinkerListReader reader(mappings, memory);
  std::vector<LinkMap> link_maps;
  // The field l_file_id is private, so its position comes from a library whose values are known.
  size_t file_id_index = kLinkMapWordCount;
  uint64_t address = reader.FindFirstLinkMap(descriptor.address_space().auxiliary_vector());
  for (size_t count = 0; count < kMaxLibraryCount; ++count) {
    const std::vector<uint64_t> words = reader.ReadValues<uint64_t>(address, kLinkMapWordCount);
    if (words.size() <= kNextIndex) break;
    const uint64_t dynamic_address = words[kDynamicIndex];
    const GuestMapping* const mapping = FindMapping(mappings, dynamic_address);
    if (mapping != nullptr && mapping->file != nullptr) {
      const struct stat& status = mapping->file->GetStatus();
      const std::array file_id{status.st_dev, status.st_ino};
      const auto match = std::search(words.begin(), words.end(), file_id.begin(), file_id.end());
      if (status.st_ino != 0 && match != words.end()) {
        file_id_index = std::min<size_t>(file_id_index, match - words.begin());
      }
      link_maps.push_back({address, dynamic_address, mapping, words});
    } else {
      const auto library = std::ranges::find(inherited_libraries, dynamic_address,
                                             &proto::LoadedLibrary::dynamic_address);
      if (library != inherited_libraries.end() &&
          library->file_id_address() - address < kLinkMapWordCount * sizeof(uint64_t)) {
        *descriptor.add_loaded_libraries() = *library;
      }
    }
    address = words[kNextIndex];
  }
  for (const auto& [map_address, dynamic_address, mapping, words] : link_maps) {
    // The program and the dynamic linker have no ID.
    if (file_id_index + 1 >= words.size() || words[file_id_index + 1] == 0) continue;
    proto::LoadedLibrary& library = *descriptor.add_loaded_libraries();
    library.set_path(mapping->name);
    library.set_dynamic_address(dynamic_address);
    library.set_file_id_address(map_address + file_id_index * sizeof(uint64_t));
    library.set_inode(words[file_id_index + 1]);
    library.set_size_bytes(mapping->file->GetSize());
    library.set_modification_time_ns(ToNanoseconds(mapping->file->GetStatus().st_mtim));
  }
}

}  // namespace flockfork
