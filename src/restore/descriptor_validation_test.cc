#include "restore/descriptor_validation.h"

#include <gmock/gmock.h>

#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

using testing::HasSubstr;

std::string GetError(const proto::Descriptor& descriptor) {
  return std::string(ValidateDescriptor(descriptor).message());
}

TEST(DescriptorValidationTest, AcceptsAConsistentDescriptor) {
  EXPECT_EQ(GetError(MakeTestDescriptor()), "");
}

TEST(DescriptorValidationTest, NamesTheViolatedCondition) {
  // Text to merge into the valid descriptor, and a part of the expected message.
  const std::pair<const char*, const char*> cases[] = {
      {"format_version: 1", "format version 1 and this host reads version 6"},
      {"uid: 1001", "uid == owner_uid"},
      {"calling_tid: 51", "calling_tid"},
      {"threads { tid: 50 }", "tids.insert"},
      {"threads { tid: 51 }", "registers"},
      {"layout { page_count: 0xffffffffff }", "kMaxImagePageCount"},
      {"layout { page_count: 519 }", "layout.page_count() - run.first_page()"},
      {"layout { zero_runs { first_page: 515 page_count: 1 } }", "previous_end"},
      {"layout { prefetch_runs { first_page: 100 page_count: 1 } }", "extent_pages"},
      {"layout { file_extents { first_page: 512 page_count: 1 } }", "file_pages.Subtract"},
      {"layout { page_count: 1025 memory_extents { address: 0x600000 first_page: 1024 "
       "page_count: 1 } }",
       "paged_memory"},
      {"mappings { address: 0x500000 page_count: 0x10000000000001 }", "kUserAddressLimit"},
      {"mappings { address: 0x400000 page_count: 1 }", "FindOverlaps"},
      {"mappings { address: 0x500000 page_count: 1 advice: 100 }", "kAllowedAdvice"},
      {"mappings { address: 0x500000 page_count: 1 memory_file_index: 1 }", "memory_files_size"},
      {"open_files { numbers { fd: 3 } endpoint: STANDARD_OUTPUT }", "fds.insert"},
      {"open_files { numbers { fd: 6 } endpoint: FORK_CONNECTION }", "connection_count"},
      {"open_files { numbers { fd: 6 } channel_end { channel_index: 1 } }", "channels_size"},
      {"open_files { numbers { fd: 6 } host_path: 'a\\0b' }", "IsPath"},
      {"memory_files { first_page: 512 size_bytes: 1 }", "file_pages"},
      {"signal_actions { signal_number: 65 }", "kSignalCount"},
      {"pending_signals: 'short'", "siginfo_t"},
      {"monotonic_clock_ns: -1", "clock_ns"},
  };
  for (const auto& [corruption, expected_message] : cases) {
    proto::Descriptor descriptor = MakeTestDescriptor();
    ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(corruption, &descriptor));
    EXPECT_THAT(GetError(descriptor), HasSubstr(expected_message)) << corruption;
  }
}

TEST(DescriptorValidationTest, RejectsTheIdThatWouldKeepTheDaemonsIdentity) {
  proto::Descriptor descriptor = MakeTestDescriptor();
  descriptor.mutable_threads(0)->mutable_credentials()->set_group_ids(1, UINT32_MAX);
  EXPECT_THAT(GetError(descriptor), HasSubstr("gid != "));
}

}  // namespace
}  // namespace flockfork
