#include "checkpoint/delta/shared_frames.h"

#include <gtest/gtest.h>

#include <bit>

namespace flockfork {
namespace {

constexpr uint64_t kPresent = uint64_t{1} << 63;
constexpr uint64_t kSwapped = uint64_t{1} << 62;
constexpr uint64_t kFile = uint64_t{1} << 61;
constexpr uint64_t kFrame = (uint64_t{1} << 40) + 1;

// Each history has a process's entry for one page at the time of each successive read. Each step
// of a history counts as a page move. The base's page is filled with 1, and the other with `value`.
bool IsShared(const std::vector<uint64_t>& history, const std::vector<uint64_t>& base_history,
              uint8_t value = 2, PageMoveCounter read_move_count = nullptr,
              bool can_hold_pages = false) {
  size_t read_count = 0;
  const auto make_reader = [&](const std::vector<uint64_t>& values, std::byte byte) {
    return SnapshotReader{
        [&](uint64_t /*address*/, std::span<PageMapEntry> entries) {
          entries[0] =
              std::bit_cast<PageMapEntry>(values[std::min(read_count++, values.size() - 1)]);
          return absl::OkStatus();
        },
        [byte](uint64_t /*address*/, std::span<std::byte> bytes) {
          std::ranges::fill(bytes, byte);
          return absl::OkStatus();
        },
        [=](std::span<const PageHold> /*holds*/) -> absl::StatusOr<std::vector<UniqueFd>> {
          if (can_hold_pages) return std::vector<UniqueFd>();
          return absl::UnavailableError("can_hold_pages is false");
        }};
  };
  if (!read_move_count) read_move_count = [&] { return std::min(read_count, history.size() - 1); };
  const AddressRange page{0, kPageSize};
  return !FindSharedFrames(make_reader(history, std::byte{value}),
                           make_reader(base_history, std::byte{1}), {&page, 1}, TimePoint::max(),
                           read_move_count)
              .GetRanges()
              .empty();
}

TEST(SharedFramesTest, AcceptsOnlyAnonymousFramesAndSwapSlots) {
  for (const uint64_t entry : {kPresent | kFrame, kSwapped | kFrame}) {
    EXPECT_TRUE(IsShared({entry}, {entry}, /*value=*/1));
  }
  EXPECT_FALSE(IsShared({kPresent | kFrame}, {kSwapped | kFrame}, /*value=*/1));
  constexpr uint64_t kMarker = kSwapped | 1 << 5 | 31;
  for (const uint64_t entry : {uint64_t{0}, kPresent, kPresent | kFile | kFrame, kMarker}) {
    EXPECT_FALSE(IsShared({entry}, {entry}, /*value=*/1)) << std::hex << entry;
  }
}

TEST(SharedFramesTest, RejectsAFrameThatIsReusedBetweenTheReads) {
  constexpr uint64_t kReused = kPresent | kFrame;
  constexpr uint64_t kEarlier = kReused + 1;
  constexpr uint64_t kLater = kReused + 2;
  EXPECT_FALSE(IsShared({kEarlier, kReused}, {kReused, kLater}));
  EXPECT_FALSE(IsShared({kReused, kReused, kLater}, {kEarlier, kEarlier, kReused}));
}

TEST(SharedFramesTest, RejectsAFrameThatTwoPagesOccupyAlternately) {
  constexpr uint64_t kReused = kPresent | kFrame;
  EXPECT_FALSE(IsShared({kReused + 1, kReused, kReused + 2}, {kReused, kReused + 3, kReused}));
}

// move_pages(2) counts a move only at the end of its batch.
TEST(SharedFramesTest, RejectsThatFrameIfTheMovesAreNotYetCounted) {
  constexpr uint64_t kReused = kPresent | kFrame;
  EXPECT_FALSE(IsShared({kReused + 1, kReused, kReused + 2}, {kReused, kReused + 3, kReused},
                        /*value=*/2, [] { return 0; }));
}

TEST(SharedFramesTest, ComparesNoBytesOnlyIfTheFramesAreStillEqualDuringAHold) {
  constexpr uint64_t kReused = kPresent | kFrame;
  const auto read_move_count = [] { return 0; };
  EXPECT_TRUE(
      IsShared({kReused}, {kReused}, /*value=*/2, read_move_count, /*can_hold_pages=*/true));
  EXPECT_FALSE(IsShared({kReused + 1, kReused, kReused + 2}, {kReused, kReused + 3, kReused},
                        /*value=*/2, read_move_count, /*can_hold_pages=*/true));
}

TEST(SharedFramesTest, FindsAPageThatIsMigratedDuringTheReads) {
  constexpr uint64_t kOld = kPresent | kFrame;
  constexpr uint64_t kNew = kOld + 1;
  constexpr uint64_t kMigrating = kSwapped | 1 << 5 | 28;
  const auto read_move_count = [] { return 0; };
  for (const std::vector<uint64_t>& history :
       {std::vector{kOld, kNew}, std::vector{kOld, kOld, kMigrating, kNew},
        std::vector{kMigrating, kMigrating, kMigrating, kNew}}) {
    EXPECT_TRUE(IsShared(history, history, /*value=*/1, read_move_count));
    EXPECT_FALSE(IsShared(history, history, /*value=*/2, read_move_count));
  }
}

TEST(SharedFramesTest, ComparesBytesIfPagesMayMoveDuringEveryAttempt) {
  const std::vector history{kPresent | kFrame};
  uint64_t move_count = 0;
  for (const PageMoveCounter& counter : {PageMoveCounter([&] { return ++move_count; }),
                                         PageMoveCounter([] { return std::nullopt; })}) {
    EXPECT_TRUE(IsShared(history, history, /*value=*/1, counter));
    EXPECT_FALSE(IsShared(history, history, /*value=*/2, counter));
  }
}

}  // namespace
}  // namespace flockfork
