#pragma once

#include <google/protobuf/text_format.h>
#include <sys/user.h>

#include "base/status.h"
#include "process/limits.h"
#include "process/xsave_area.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Returns a small valid descriptor with an item in most lists, for tests and fuzzing to corrupt.
inline proto::Descriptor MakeTestDescriptor() {
  proto::Descriptor descriptor;
  FF_CHECK(google::protobuf::TextFormat::ParseFromString(R"(
    uid: 1000
    layout {
      page_count: 520
      file_extents { first_page: 0 page_count: 2 }
      memory_extents { address: 0x200000 first_page: 512 page_count: 8 }
      zero_runs { first_page: 514 page_count: 2 }
    }
    mappings { address: 0x200000 page_count: 8 protection: 3 }
    mappings { address: 0x300000 page_count: 1 protection: 3 memory_file_index: 0 }
    kernel_mappings { name: "[vdso]" address: 0x400000 page_count: 2 }
    threads { tid: 50 credentials { user_ids: [1000, 1000, 1000, 1000] group_ids: [1, 1, 1, 1] } }
    calling_tid: 50
    open_files { numbers { fd: 3 } endpoint: FORK_CONNECTION }
    open_files { numbers { fd: 4 } regular_file { contents { first_page: 0 size_bytes: 10 } } }
    open_files { numbers { fd: 5 } channel_end { channel_index: 0 end_index: 1 } }
    channels { unread_data: ["a", ""] }
    memory_files { first_page: 1 size_bytes: 4096 }
    signal_actions { signal_number: 2 handler: 1 }
  )",
                                                         &descriptor));
  descriptor.set_format_version(kDescriptorFormatVersion);
  proto::Thread& thread = *descriptor.mutable_threads(0);
  thread.mutable_registers()->resize(sizeof(user_regs_struct));
  thread.mutable_extended_registers()->mutable_legacy_area()->resize(kLegacyXsaveAreaBytes);
  return descriptor;
}

}  // namespace flockfork
