// If a test here fails, stored images no longer run. Keep accepting the old form, or raise
// kImageInterfaceVersion and add the upgrade step to the changelog.
#include "protocol/image_interface.h"

#include <gmock/gmock.h>

#include "protocol/guest_protocol.h"
#include "protocol/map/channel_protocol.h"
#include "protocol/map/file_log_format.h"
#include "protocol/map/worker_directory.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

std::vector<int> ListValues(auto... values) { return {static_cast<int>(values)...}; }

TEST(ImageInterfaceTest, VersionsAreUnchanged) {
  EXPECT_THAT(
      ListValues(kImageInterfaceVersion, guest_protocol::kVersion, channel_protocol::kVersion),
      ElementsAre(1, 4, 1));
}

TEST(ImageInterfaceTest, CallsToTheDaemonAreUnchanged) {
  using guest_protocol::ForkGrant, guest_protocol::Operation, guest_protocol::Reply,
      guest_protocol::Request;
  EXPECT_THAT(ListValues(Operation::kForbidFileOutput, Operation::kZeroUnfetchedPages,
                         Operation::kOpenWorkerDirectory),
              ElementsAre(13, 32, 40));
  EXPECT_THAT(
      ListValues(offsetof(Request, operation), offsetof(Request, fork_id),
                 offsetof(Request, member_id), offsetof(Request, offset),
                 offsetof(Request, capacity), offsetof(Request, payload_bytes), sizeof(Request)),
      ElementsAre(4, 8, 40, 48, 56, 64, 72));
  EXPECT_THAT(ListValues(offsetof(Reply, payload_bytes), offsetof(Reply, value), sizeof(Reply)),
              ElementsAre(4, 8, 16));
  EXPECT_THAT(ListValues(offsetof(ForkGrant, member_id), offsetof(ForkGrant, channel_fd),
                         offsetof(ForkGrant, socket_path), sizeof(ForkGrant)),
              ElementsAre(32, 44, 52, 160));
}

TEST(ImageInterfaceTest, CallsToTheWorkerAreUnchanged) {
  using channel_protocol::FileMode, channel_protocol::Operation, channel_protocol::Request;
  EXPECT_THAT(worker_directory::MakeCommand("d", worker_directory::kWorkerName),
              ElementsAre("d/ld.so", "--library-path", "d", "d/flockfork-worker"));
  EXPECT_THAT(ListValues(FileMode::kForbid, FileMode::kMerge, FileMode::kCollect),
              ElementsAre(0, 1, 2));
  EXPECT_EQ(sizeof(channel_protocol::ReadNumbering), 32);
  EXPECT_THAT(
      ListValues(Operation::kOpenInput, Operation::kAttachStatusFile, Operation::kAttachErrorPipe,
                 Operation::kAttachForbiddenOutput, Operation::kReportNoMatch,
                 Operation::kDeferRemoval, Operation::kReportFailure),
      ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_THAT(ListValues(offsetof(Request, text_bytes), offsetof(Request, value), sizeof(Request)),
              ElementsAre(4, 8, 16));
  EXPECT_THAT(ListValues(offsetof(FileLogEntry, device), offsetof(FileLogEntry, access),
                         offsetof(FileLogEntry, path_length), sizeof(FileLogEntry)),
              ElementsAre(24, 40, 44, 56));
}

}  // namespace
}  // namespace flockfork
