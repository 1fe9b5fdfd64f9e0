// The input is merged into a valid descriptor, so that short inputs reach every check.
#include <sys/user.h>

#include "process/xsave_area.h"
#include "restore/descriptor_validation.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

// What the restore relies on without checking it again.
void CheckInvariants(const proto::Descriptor& descriptor) {
  for (const proto::MemoryExtent& extent : descriptor.layout().memory_extents()) {
    FF_CHECK(extent.page_count() <= kMaxImagePageCount);
    FF_CHECK(extent.first_page() + extent.page_count() <= descriptor.layout().page_count());
  }
  for (const proto::OpenFile& file : descriptor.open_files()) {
    FF_CHECK(file.numbers_size() > 0);
    FF_CHECK(!file.has_channel_end() ||
             std::cmp_less(file.channel_end().channel_index(), descriptor.channels_size()));
  }
  for (const proto::Thread& thread : descriptor.threads()) {
    FF_CHECK(thread.registers().size() == sizeof(user_regs_struct));
    std::string area(GetMaxXsaveAreaBytes(), '\0');
    FillXsaveArea(thread.extended_registers(), area).IgnoreError();
    FF_CHECK(area.size() == GetMaxXsaveAreaBytes());
  }
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto* const valid_bytes =
      new std::string(flockfork::MakeTestDescriptor().SerializeAsString());
  const google::protobuf::LogSilencer silencer;
  flockfork::proto::Descriptor descriptor;
  // Concatenated messages parse as their merge.
  if (descriptor.ParseFromString(*valid_bytes + std::string(data, data + size)) &&
      flockfork::ValidateDescriptor(descriptor).ok()) {
    flockfork::CheckInvariants(descriptor);
  }
  return 0;
}
