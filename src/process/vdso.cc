#include "process/vdso.h"

#include <elf.h>
#include <sys/auxv.h>
#include <sys/user.h>

#include "base/page.h"

namespace flockfork {
namespace {

// The variants of the only patched sequence with several instructions are "rdtsc; nop",
// "lfence; rdtsc" and "rdtscp; nop".
constexpr std::string_view kLfence = "\x0f\xae\xe8";
constexpr std::string_view kRdtsc = "\x0f\x31";
constexpr std::string_view kNops[] = {"\x90", "\x66\x90", {"\x0f\x1f\x00", 3}};

template <typename Header>
Header ReadHeader(std::string_view bytes, size_t offset) {
  Header header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header, offset);
  return header;
}

std::vector<Elf64_Shdr> ReadSections(std::string_view image) {
  std::vector<Elf64_Shdr> sections;
  const auto header = ReadHeader<Elf64_Ehdr>(image, 0);
  for (size_t index = 0; index < header.e_shnum; ++index) {
    sections.push_back(ReadHeader<Elf64_Shdr>(image, header.e_shoff + index * sizeof(Elf64_Shdr)));
  }
  return sections;
}

bool HasBuildId(std::string_view notes) {
  for (size_t offset = 0; offset < notes.size();) {
    const auto note = ReadHeader<Elf64_Nhdr>(notes, offset);
    offset += sizeof note;
    if (note.n_type == NT_GNU_BUILD_ID && notes.substr(offset).starts_with(ELF_NOTE_GNU)) {
      return true;
    }
    offset +=
        RoundUp(note.n_namesz, sizeof(Elf64_Word)) + RoundUp(note.n_descsz, sizeof(Elf64_Word));
  }
  return false;
}

size_t GetNopLength(std::string_view code) {
  for (const std::string_view nop : kNops) {
    if (code.starts_with(nop)) return nop.size();
  }
  return 0;
}

}  // namespace

std::string_view GetVdsoImage() {
  const auto* header = reinterpret_cast<const Elf64_Ehdr*>(getauxval(AT_SYSINFO_EHDR));
  if (header == nullptr) return {};
  // The section headers end the image.
  return {reinterpret_cast<const char*>(header),
          header->e_shoff + header->e_shnum * sizeof(Elf64_Shdr)};
}

std::map<std::string, uint32_t> ListVdsoFunctions() {
  std::map<std::string, uint32_t> offsets;
  const std::string_view image = GetVdsoImage();
  const std::vector<Elf64_Shdr> sections = ReadSections(image);
  for (const Elf64_Shdr& section : sections) {
    if (section.sh_type != SHT_DYNSYM) continue;
    for (size_t offset = 0; offset < section.sh_size; offset += sizeof(Elf64_Sym)) {
      const auto symbol = ReadHeader<Elf64_Sym>(image, section.sh_offset + offset);
      const std::string name = &image[sections[section.sh_link].sh_offset + symbol.st_name];
      if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && name.starts_with("__vdso_"))
        offsets[name] = symbol.st_value;
    }
  }
  return offsets;
}

const std::vector<ProcMapping>& GetKernelMappings() {
  static const auto* const kMappings = [] {
    auto* mappings = new std::vector(ReadMappings(getpid(), "maps").value());
    std::erase_if(*mappings, [](const ProcMapping& mapping) { return !mapping.IsKernelMapping(); });
    return mappings;
  }();
  return *kMappings;
}

uint64_t FindVdsoAddress(const proto::Descriptor& descriptor) {
  for (const proto::KernelMapping& mapping : descriptor.kernel_mappings()) {
    if (mapping.name() == "[vdso]") return mapping.address();
  }
  return 0;
}

std::vector<uint64_t> ListInterruptedVdsoOffsets(const proto::Descriptor& descriptor) {
  std::vector<uint64_t> offsets;
  const auto add_address = [&, vdso_address = FindVdsoAddress(descriptor)](uint64_t address) {
    if (address - vdso_address < descriptor.vdso().image().size())
      offsets.push_back(address - vdso_address);
  };
  for (const proto::Thread& thread : descriptor.threads()) {
    add_address(ReadHeader<user_regs_struct>(thread.registers(), 0).rip);
  }
  for (const auto& saved_rip : descriptor.vdso().signal_returns()) add_address(saved_rip.value());
  return offsets;
}

bool HasTimeNamespaceData(const proto::Vdso& vdso) {
  // The sequence count 1 and VDSO_CLOCKMODE_TIMENS.
  constexpr std::string_view kCountAndMode("\x01\0\0\0\xff\xff\xff\x7f", 8);
  for (const std::string_view page : vdso.data_pages()) {
    const size_t offset = page.find_first_not_of('\0');
    if (offset != std::string_view::npos) return page.substr(offset).starts_with(kCountAndMode);
  }
  return false;
}

std::string RemoveVdsoCode(std::string_view image) {
  std::string bytes(image);
  bool has_build_id = false;
  for (const Elf64_Shdr& section : ReadSections(image)) {
    if (section.sh_type == SHT_NOTE) {
      has_build_id |= HasBuildId(image.substr(section.sh_offset, section.sh_size));
    } else if ((section.sh_flags & SHF_EXECINSTR) != 0) {
      bytes.replace(section.sh_offset, section.sh_size, section.sh_size, '\0');
    }
  }
  return has_build_id ? bytes : std::string(image);
}

size_t FindPortableVdsoOffset(std::string_view image, size_t offset) {
  if (offset >= image.size()) return offset;
  if (image.substr(0, offset).ends_with(kLfence) && image.substr(offset).starts_with(kRdtsc)) {
    return offset - kLfence.size();
  }
  while (const size_t length = GetNopLength(image.substr(offset))) offset += length;
  return offset;
}

}  // namespace flockfork
