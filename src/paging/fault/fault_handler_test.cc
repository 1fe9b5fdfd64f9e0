// Faults and address-space changes of real processes, served through a fake transport.
#include "paging/fault/fault_handler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "base/pidfd.h"
#include "base/test_support.h"
#include "paging/testing/test_host.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kPageCount = 4 * kPagesPerHugePage;
constexpr size_t kMaxDescendantCount = 8;

bool IsZero(const void* memory, uint64_t page_count) {
  const std::span words(static_cast<const uint64_t*>(memory), page_count * kPageSize / 8);
  return std::ranges::all_of(words, [](uint64_t word) { return word == 0; });
}

void AdvisePages(PageRange range, int advice) {
  FF_CHECK(madvise(GetTestPage(range.first_page), range.page_count * kPageSize, advice) == 0);
}

void UnmapPages(PageRange range) {
  FF_CHECK(munmap(GetTestPage(range.first_page), range.page_count * kPageSize) == 0);
}

std::byte* RemapPages(void* memory, uint64_t page_count, uint64_t new_page_count,
                      int flags = MREMAP_MAYMOVE, void* destination = nullptr) {
  void* result =
      mremap(memory, page_count * kPageSize, new_page_count * kPageSize, flags, destination);
  FF_CHECK(result != MAP_FAILED);
  return static_cast<std::byte*>(result);
}

// The parameter tells whether the clone maps the image file, or gets copies.
class FaultHandlerTest : public testing::TestWithParam<bool> {
 protected:
  void CheckPages(PageRange range) const {
    FF_CHECK(image_->Matches(GetTestPage(range.first_page), range));
  }

  // Replaces the image by one of 32 pages, which is well below RLIMIT_STACK. Pages 8 to 15 and 24
  // to 31 are file mappings.
  void UseAlternatingExtents() {
    image_ = std::make_shared<TestImage>(32);
    image_->GetLayout().mutable_memory_extents(0)->set_page_count(8);
    for (const PageIndex page : {8, 16, 24}) {
      proto::MemoryExtent& extent = *image_->GetLayout().add_memory_extents();
      extent.set_address(reinterpret_cast<uint64_t>(GetTestPage(page)));
      extent.set_first_page(page);
      extent.set_page_count(8);
      extent.set_is_file_backed(page != 16);
    }
  }

  void ExpectFileGrowthFailure(const std::function<void()>& body) {
    TestFork fork(host_, image_);
    ASSERT_EQ(fork.RunClone(body), SIGKILL);
    EXPECT_THAT(std::string(fork.WaitForFailure().message()), HasSubstr("extended a file mapping"));
  }

  TestHost host_{{.max_descendant_count = kMaxDescendantCount,
                  .max_copied_bytes = GetParam() ? 0 : UINT64_MAX}};
  std::shared_ptr<TestImage> image_ = std::make_shared<TestImage>(kPageCount);
};

// Behaviour that needs anonymous memory. In a real clone, stacks are never mapped from the image,
// and libflockfork supplies the missing kinds of advice (tests/state/memory/image_advice.c).
using CopiedMemoryTest = FaultHandlerTest;

using MappedMemoryTest = FaultHandlerTest;

INSTANTIATE_TEST_SUITE_P(IsMapped, MappedMemoryTest, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(IsMapped, FaultHandlerTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(IsMapped, CopiedMemoryTest, testing::Values(false));

TEST_P(FaultHandlerTest, FetchesOnlyTouchedPages) {
  TestFork fork(host_, image_);
  EXPECT_EQ(fork.RunClone([&] { CheckPages({700, 3}); }), 0);
  EXPECT_TRUE(WaitUntil([&] { return fork.GetSession().GetSentPageCount() == 3; }));
  EXPECT_EQ(fork.GetMemory().GetSummary().fault_count(), 3);
  EXPECT_EQ(fork.GetMemory().GetSummary().received_bytes(), 3 * kPageSize);
}

TEST_P(CopiedMemoryTest, InstallsUnrequestedPagesWithoutAFault) {
  TestFork fork(host_, image_);
  EXPECT_TRUE(fork.SendAndVerifyImage());
  EXPECT_EQ(host_.GetCounters().faults, 0);
}

TEST_P(FaultHandlerTest, KeepsPagesThatArriveBeforeTheClone) {
  host_.GetPager().ReserveMemory(UINT64_MAX);
  TestFork fork(host_, image_);
  fork.GetSession().SendPages(image_->GetAllPages());
  fork.GetSession().SetPaused(true);
  EXPECT_EQ(fork.RunClone([&] { CheckPages(image_->GetAllPages()); }), 0);
}

TEST_P(FaultHandlerTest, RestartedCloneSeesNoWriteOfItsPredecessor) {
  TestFork fork(host_, image_);
  EXPECT_EQ(fork.RunClone([&] { std::memset(GetTestPage(0), 1, 100 * kPageSize); }), 0);
  EXPECT_EQ(fork.RunClone([&] { CheckPages({0, 200}); }), 0);
}

TEST_P(FaultHandlerTest, AnswersZeroRecordsWithoutTheSource) {
  image_->AddZeroRun({5, 3});
  image_->AddZeroRun({600, 900});
  TestFork fork(host_, image_);
  fork.GetSession().SetPaused(true);
  fork.StartClone([&] {
    FF_CHECK(IsZero(GetTestPage(5), 3));
    std::memset(GetTestPage(600), 1, 900 * kPageSize);
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, ZeroFillSparesNeighboringDataPages) {
  image_->AddZeroRun({5, 3});
  image_->AddZeroRun({600, 300});
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    FF_CHECK(IsZero(GetTestPage(5), 1) && IsZero(GetTestPage(700), 1));
    CheckPages({0, 1024});
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, SystemCallBlocksOnAMissingPage) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    std::array<int, 2> pipe_fds{};
    FF_CHECK(pipe(pipe_fds.data()) == 0);
    // The raw call keeps sanitizers from touching the pages first.
    FF_CHECK(syscall(SYS_write, pipe_fds[1], GetTestPage(9), kPageSize) == kPageSize);
    FF_CHECK(syscall(SYS_read, pipe_fds[0], GetTestPage(20), kPageSize) == kPageSize);
    FF_CHECK(image_->Matches(GetTestPage(20), {9, 1}));
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(CopiedMemoryTest, InstallsAcrossMappingsThatMprotectSplit) {
  std::atomic<uint64_t>& step = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    FF_CHECK(mprotect(GetTestPage(3), 7 * kPageSize, PROT_NONE) == 0);
    step = 1;
    FF_CHECK(WaitUntil([&] { return step == 2; }));
    FF_CHECK(mprotect(GetTestPage(3), 7 * kPageSize, PROT_READ) == 0);
    CheckPages({0, 64});
  });
  ASSERT_TRUE(WaitUntil([&] { return step == 1; }));
  fork.GetSession().SendPages({0, 64});
  step = 2;
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
  EXPECT_EQ(host_.GetCounters().faults, 0);
}

TEST_P(FaultHandlerTest, LatePageUndoesNoWriteDiscardOrUnmap) {
  std::atomic<uint64_t>& step = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    *GetTestPage(0) = ~*GetTestPage(0);
    AdvisePages({10, 10}, MADV_DONTNEED);
    FF_CHECK(mmap(GetTestPage(30), 10 * kPageSize, PROT_READ,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
    step = 1;
    FF_CHECK(WaitUntil([&] { return step == 2; }));
    *GetTestPage(0) = ~*GetTestPage(0);
    CheckPages({0, 10});
    CheckPages({20, 10});
    CheckPages({40, 10});
    FF_CHECK(IsZero(GetTestPage(10), 10) && IsZero(GetTestPage(30), 10));
  });
  ASSERT_TRUE(WaitUntil([&] { return step == 1; }));
  fork.GetSession().ForgetPages({0, 64});
  fork.GetSession().SendPages({0, 64});
  step = 2;
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, DiscardsRaceWithArrivingPages) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    for (PageIndex page = 0; page < kPageCount; page += 2) AdvisePages({page, 1}, MADV_DONTNEED);
    for (PageIndex page = 0; page < kPageCount; page += 2) {
      FF_CHECK(IsZero(GetTestPage(page), 1));
      CheckPages({page + 1, 1});
    }
  });
  while (!HasProcessExited(fork.GetClone().GetPidfd())) {
    fork.GetSession().ForgetPages(image_->GetAllPages());
    fork.GetSession().SendPages(image_->GetAllPages());
  }
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, DiscardAndGrowthHaveAnonymousSemantics) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    CheckPages({0, 4});
    AdvisePages({0, 8}, MADV_DONTNEED);
    FF_CHECK(IsZero(GetTestPage(0), 8));
    AdvisePages({8, 8}, GetParam() ? MADV_DONTNEED : MADV_FREE);
    RemapPages(GetTestPage(0), kPageCount, 100, 0);
    RemapPages(GetTestPage(0), 100, 1500, 0);
    FF_CHECK(IsZero(GetTestPage(100), 1400));
    CheckPages({16, 84});
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, DiscardOfAFileMappingRestoresItsBytes) {
  image_->GetLayout().mutable_memory_extents(0)->set_is_file_backed(true);
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    std::memset(GetTestPage(0), 0, 4 * kPageSize);
    AdvisePages({0, 8}, MADV_DONTNEED);
    CheckPages({0, 8});
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, AccessToTheGrowthOfAFileMappingFailsTheClone) {
  image_->GetLayout().mutable_memory_extents(0)->set_is_file_backed(true);
  for (const int move_count : {0, 1, 2}) {
    SCOPED_TRACE(move_count);
    ExpectFileGrowthFailure([&] {
      std::byte* memory = RemapPages(GetTestPage(kPageCount - 4), 4, 8, 0);
      for (int index = 1; index <= move_count; ++index) {
        memory = RemapPages(memory, 8, 8, MREMAP_MAYMOVE | MREMAP_FIXED, GetTestPage(5000 * index));
      }
      FF_CHECK(image_->Matches(memory, {kPageCount - 4, 4}));
      FF_CHECK(IsZero(memory + 6 * kPageSize, 1));
    });
  }
}

TEST_P(FaultHandlerTest, AccessToDetachedGrowthOfAFileMappingFailsTheClone) {
  image_->GetLayout().mutable_memory_extents(0)->set_is_file_backed(true);
  constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
  std::byte* const growth = GetTestPage(kPageCount);
  std::byte* const destination = GetTestPage(5000);
  const auto access_page = [](const std::byte* page) { FF_CHECK(IsZero(page, 1)); };
  const auto expect_failure = [&](const char* case_name, const std::function<void()>& body) {
    SCOPED_TRACE(case_name);
    ExpectFileGrowthFailure([&] {
      RemapPages(GetTestPage(kPageCount - 4), 4, 12, 0);
      body();
    });
  };
  expect_failure("mprotect splits the mapping", [&] {
    FF_CHECK(mprotect(growth + kPageSize, kPageSize, PROT_NONE) == 0);
    access_page(growth + 6 * kPageSize);
  });
  expect_failure("image pages are unmapped", [&] {
    UnmapPages({0, kPageCount});
    access_page(growth);
  });
  expect_failure("image pages are moved", [&] {
    RemapPages(GetTestPage(kPageCount - 4), 4, 4, kFlags, destination);
    access_page(growth);
  });
  expect_failure("growth has a hole", [&] {
    UnmapPages({kPageCount + 1, 2});
    access_page(growth + 6 * kPageSize);
  });
  expect_failure("only growth is moved",
                 [&] { access_page(RemapPages(growth + kPageSize, 2, 2, kFlags, destination)); });
  expect_failure("growth is moved after the image pages are unmapped", [&] {
    UnmapPages({0, kPageCount});
    access_page(RemapPages(growth, 8, 8, kFlags, destination));
  });
  expect_failure("fork child accesses the growth", [&] {
    UnmapPages({0, kPageCount});
    RunInChild([&] { access_page(growth); });
  });
  expect_failure("fork child has a MADV_DONTFORK gap in the growth", [&] {
    AdvisePages({kPageCount + 1, 2}, MADV_DONTFORK);
    RunInChild([&] { access_page(growth + 6 * kPageSize); });
  });
}

TEST_P(FaultHandlerTest, GrowthOfAFileMappingDoesNotMergeWithAnonymousMemory) {
  UseAlternatingExtents();
  ExpectFileGrowthFailure([&] {
    RemapPages(GetTestPage(24), 8, 16, 0);
    UnmapPages({24, 8});
    RemapPages(GetTestPage(16), 8, 16, 0);
    FF_CHECK(IsZero(GetTestPage(24), 16));
  });
}

TEST_P(FaultHandlerTest, DetachedAnonymousGrowthAboveAFileMappingReadsZeros) {
  UseAlternatingExtents();
  const auto grow_and_detach = [&] {
    UnmapPages({24, 8});
    RemapPages(GetTestPage(16), 8, 40, 0);
    UnmapPages({16, 8});
    FF_CHECK(IsZero(GetTestPage(40), 16));
  };
  EXPECT_EQ(TestFork(host_, image_).RunClone(grow_and_detach), 0);
}

TEST_P(FaultHandlerTest, AnonymousGrowthReadsZerosAfterAFileMappingIsUnmapped) {
  UseAlternatingExtents();
  const auto grow_heap = [&] {
    UnmapPages({24, 8});
    RemapPages(GetTestPage(16), 8, 40, 0);
    FF_CHECK(IsZero(GetTestPage(40), 16) && IsZero(GetTestPage(24), 16));
    const std::byte* moved =
        RemapPages(GetTestPage(16), 40, 80, MREMAP_MAYMOVE | MREMAP_FIXED, GetTestPage(5000));
    FF_CHECK(image_->Matches(moved, {16, 8}) && IsZero(moved + 8 * kPageSize, 72));
  };
  EXPECT_EQ(TestFork(host_, image_).RunClone(grow_heap), 0);
}

TEST_P(CopiedMemoryTest, StackGrowthReadsZerosAfterAFileMappingIsUnmapped) {
  UseAlternatingExtents();
  const auto grow_stack = [&] {
    UnmapPages({24, 8});
    RemapPages(GetTestPage(8), 8, 8, MREMAP_MAYMOVE | MREMAP_FIXED,
               GetTestPage(0) - 5000 * kPageSize);
    FF_CHECK(munmap(GetTestPage(0) - 4996 * kPageSize, 4 * kPageSize) == 0);
    for (int index = 1; index <= 8; ++index)
      FF_CHECK(IsZero(GetTestPage(0) - index * kPageSize, 1));
  };
  EXPECT_EQ(TestFork(host_, image_).RunClone(grow_stack, MAP_GROWSDOWN), 0);
}

TEST_P(CopiedMemoryTest, StackGrowthReadsZeros) {
  image_ = std::make_shared<TestImage>(8);  // Well below RLIMIT_STACK.
  TestFork fork(host_, image_);
  const auto grow_stack = [&] {
    for (int index = 1; index <= 8; ++index)
      FF_CHECK(IsZero(GetTestPage(0) - index * kPageSize, 1));
    CheckPages({0, 8});
  };
  EXPECT_EQ(fork.RunClone(grow_stack, MAP_GROWSDOWN), 0);
}

TEST_P(FaultHandlerTest, UnfetchedPagesFollowMremap) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    CheckPages({105, 2});
    const std::byte* grown = RemapPages(GetTestPage(100), 50, 80);
    FF_CHECK(grown != GetTestPage(100) && image_->Matches(grown, {100, 50}));
    FF_CHECK(IsZero(grown + 50 * kPageSize, 30));

    RemapPages(GetTestPage(200), 10, 10, MREMAP_MAYMOVE | MREMAP_FIXED, GetTestPage(300));
    FF_CHECK(image_->Matches(GetTestPage(300), {200, 10}));

    const std::byte* moved =
        RemapPages(GetTestPage(400), 10, 10, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
    FF_CHECK(image_->Matches(moved, {400, 10}) && IsZero(GetTestPage(400), 10));
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

// The kernel reuses each hole for the next move, often before it has reported the hole. If the
// order of the calls cannot be recovered, the clone must fail.
TEST_P(FaultHandlerTest, ConcurrentMovesNeverYieldWrongPages) {
  constexpr uint64_t kThreadCount = 8;
  constexpr uint64_t kPartPageCount = 4;
  std::atomic<uint64_t>& wrong_part_count = CreateSharedCounter();
  const auto move_parts = [&](uint64_t thread_index) {
    for (PageIndex page = thread_index * 2 * kPartPageCount; page < kPageCount;
         page += kThreadCount * 2 * kPartPageCount) {
      std::byte* memory = GetTestPage(page);
      uint64_t page_count = kPartPageCount;
      for (; page_count < kPartPageCount + 8; ++page_count) {
        memory = RemapPages(memory, page_count, page_count + 1);
      }
      if (!image_->Matches(memory, {page, kPartPageCount}) ||
          !IsZero(memory + kPartPageCount * kPageSize, page_count - kPartPageCount)) {
        ++wrong_part_count;
      }
      FF_CHECK(munmap(memory, page_count * kPageSize) == 0);
    }
  };
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    std::vector<std::jthread> threads;
    for (uint64_t index = 0; index < kThreadCount; ++index) threads.emplace_back(move_parts, index);
  });
  const int status = fork.GetClone().WaitForExit();
  EXPECT_EQ(wrong_part_count, 0);
  if (status != 0) {
    ASSERT_EQ(status, SIGKILL);
    EXPECT_THAT(std::string(fork.WaitForFailure().message()), HasSubstr("in which order"));
  }
}

TEST_P(FaultHandlerTest, ConsecutiveMovesAndGrowthOfOneThreadAreNeverAmbiguous) {
  const auto move_and_grow = [&] {
    constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
    for (PageIndex page = 0; page < 400; page += 8) {
      RemapPages(GetTestPage(page + 4), 4, 4, kFlags, GetTestPage(5000));
      RemapPages(GetTestPage(5000), 4, 4, kFlags, GetTestPage(page + 4));
      RemapPages(GetTestPage(page + 2), 6, 6, kFlags, GetTestPage(6000 + page));
      RemapPages(GetTestPage(page), 2, 8, 0);
    }
    for (PageIndex page = 0; page < 400; page += 8) {
      FF_CHECK(image_->Matches(GetTestPage(6000 + page), {page + 2, 6}));
      FF_CHECK(IsZero(GetTestPage(page + 2), 6));
    }
  };
  TestFork fork(host_, image_);
  const auto run_in_both = [&] {
    RunInChild(move_and_grow);
    move_and_grow();
  };
  EXPECT_EQ(fork.RunClone(run_in_both), 0);
}

TEST_P(FaultHandlerTest, DescendantsReadUnfetchedPages) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    RunInChild([&] {
      CheckPages({0, 10});
      AdvisePages({600, 10}, MADV_DONTNEED);
      RunInChild([&] {
        CheckPages({1100, 10});
        FF_CHECK(IsZero(GetTestPage(600), 10));
      });
    });
    CheckPages({600, 10});
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
  EXPECT_EQ(host_.GetCounters().tracked_forks, 2);
}

TEST_P(FaultHandlerTest, ChildDoesNotSeeLaterWritesOfTheClone) {
  std::atomic<uint64_t>& step = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    const std::jthread writer([&] {
      FF_CHECK(WaitUntil([&] { return step == 1; }));
      CheckPages({0, 64});
      std::memset(GetTestPage(8), 1, 8 * kPageSize);
      step = 2;
    });
    RunInChild([&] {
      step = 1;
      FF_CHECK(WaitUntil([&] { return step == 2; }));
      CheckPages({0, 64});
    });
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(CopiedMemoryTest, ChildSeesZerosInRangesThatItDoesNotInherit) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    CheckPages({10, 2});
    AdvisePages({10, 4}, MADV_WIPEONFORK);
    AdvisePages({20, 4}, MADV_DONTFORK);
    RunInChild([&] {
      FF_CHECK(IsZero(GetTestPage(10), 4));
      CheckPages({14, 6});
      CheckPages({24, 6});
      RemapPages(GetTestPage(14), 6, 10, 0);
      FF_CHECK(IsZero(GetTestPage(20), 4));
    });
    CheckPages({0, 30});
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, GrowthIntoTheGapOfADescendantsDontForkAdviceIsZero) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    RunInChild([&] {
      AdvisePages({20, 8}, MADV_DONTFORK);
      RunInChild([&] {
        RemapPages(GetTestPage(14), 6, 14, 0);
        FF_CHECK(IsZero(GetTestPage(20), 8));
        CheckPages({28, 4});
      });
      CheckPages({20, 8});
    });
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, DontForkAdviceOfOneDescendantDoesNotAffectAnother) {
  std::atomic<uint64_t>& step = CreateSharedCounter();
  TestFork test_fork(host_, image_);
  test_fork.StartClone([&] {
    if (fork() == 0) {
      AdvisePages({20, 8}, MADV_DONTFORK);
      step = 1;
      pause();
    }
    FF_CHECK(WaitUntil([&] { return step == 1; }));
    RunInChild([&] {
      AdvisePages({18, 4}, MADV_DONTFORK);
      RunInChild([&] {
        RemapPages(GetTestPage(14), 4, 8, 0);
        FF_CHECK(IsZero(GetTestPage(18), 4));
        CheckPages({22, 6});
      });
    });
  });
  EXPECT_EQ(test_fork.GetClone().WaitForExit(), 0);
}

TEST_P(CopiedMemoryTest, FailsACloneWhoseChildForksAfterGivingForkAdvice) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    RunInChild([&] {
      AdvisePages({10, 4}, MADV_WIPEONFORK);
      RunInChild([] { pause(); });
    });
  });
  EXPECT_EQ(fork.WaitForFailure().code(), absl::StatusCode::kUnimplemented);
}

TEST_P(FaultHandlerTest, ExitedChildrenDoNotCountAgainstTheLimit) {
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    for (size_t index = 0; index <= kMaxDescendantCount; ++index) {
      RunInChild([&] { CheckPages({index, 1}); });
    }
  });
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(FaultHandlerTest, FailsACloneWithTooManyChildren) {
  TestFork test_fork(host_, image_);
  test_fork.StartClone([&] {
    for (size_t index = 0; index <= kMaxDescendantCount && fork() > 0; ++index) {
    }
    pause();
  });
  const absl::Status status = test_fork.WaitForFailure();
  EXPECT_EQ(status.code(), absl::StatusCode::kResourceExhausted);
  EXPECT_THAT(std::string(status.message()), HasSubstr("more than 8 fork(2) descendants"));
  EXPECT_EQ(test_fork.GetClone().WaitForExit(), SIGKILL);
}

TEST_P(FaultHandlerTest, UnfetchedRangesExcludeZeroRecordsAndDiscards) {
  constexpr PageIndex kMarkerPage = 100'000;
  image_->AddZeroRun({10, 10});
  std::atomic<uint64_t>& step = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    AdvisePages({30, 10}, MADV_DONTNEED);
    RemapPages(GetTestPage(40), kPageCount - 40, kPageCount - 40, MREMAP_MAYMOVE | MREMAP_FIXED,
               GetTestPage(5000));
    FF_CHECK(mmap(GetTestPage(kMarkerPage), kPageSize, PROT_NONE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
    step = 1;
    pause();
  });
  ASSERT_TRUE(WaitUntil([&] { return step == 1; }));
  const auto make_range = [](PageIndex page, uint64_t page_count) {
    return AddressRange{kTestImageAddress + page * kPageSize, page_count * kPageSize};
  };
  EXPECT_THAT(
      fork.GetMemory().DescribeProcess(make_range(kMarkerPage, 1).address)->unfetched_ranges,
      ElementsAre(make_range(0, 10), make_range(20, 10), make_range(5000, kPageCount - 40)));
}

TEST_P(FaultHandlerTest, PrefetchRequestsTheOverlappingPages) {
  TestFork fork(host_, image_);
  fork.GetSession().SetPaused(true);
  fork.AttachClone([] {});
  fork.GetMemory().Prefetch({kTestImageAddress + 5 * kPageSize - 1, 2});
  fork.GetMemory().Prefetch({UINT64_MAX - 1, UINT64_MAX});
  for (PageIndex page = 0; page < 8; ++page) {
    EXPECT_EQ(fork.GetSession().IsRequested(page), page == 4 || page == 5) << "page=" << page;
  }
}

TEST_P(CopiedMemoryTest, CollapsesDenseBlocksIntoHugePages) {
  image_->AddZeroRun({10, 20});
  image_->AddZeroRun({600, 300});
  TestFork fork(host_, image_);
  fork.AttachClone([&] { CheckPages(image_->GetAllPages()); });
  fork.GetSession().SendPages(image_->GetAllPages());
  EXPECT_TRUE(WaitUntil([&] { return host_.GetCounters().collapsed_blocks == 3; }));
  fork.GetClone().Release();
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(MappedMemoryTest, MapsCompleteBlocksWithZeroRuns) {
  image_->AddZeroRun({10, 20});
  image_->AddZeroRun({600, 300});
  TestFork fork(host_, image_);
  fork.AttachClone([&] { CheckPages(image_->GetAllPages()); });
  fork.GetSession().SendPages(image_->GetAllPages());
  EXPECT_TRUE(
      WaitUntil([&] { return host_.GetCounters().installed_pages >= 3 * kPagesPerHugePage - 20; }));
  fork.GetClone().Release();
  EXPECT_EQ(fork.GetClone().WaitForExit(), 0);
}

TEST_P(CopiedMemoryTest, CollapsesAFileMappingIntoHugePages) {
  image_->GetLayout().mutable_memory_extents(0)->set_is_file_backed(true);
  TestFork fork(host_, image_);
  fork.AttachClone([] {});
  fork.GetSession().SendPages(image_->GetAllPages());
  EXPECT_TRUE(WaitUntil([&] { return host_.GetCounters().collapsed_blocks == 4; }));
}

// Applies MADV_COLLAPSE to the clone's first block from outside, and expects the attempt to fail.
void ExpectForeignCollapseFailure(TestFork& fork) {
  const iovec block{GetTestPage(0), kHugePageSize};
  ASSERT_TRUE(WaitUntil([&] {
    return syscall(SYS_process_madvise, fork.GetClone().GetPidfd(), &block, 1, kAdviceCollapse, 0) >
           0;
  }));
  ASSERT_EQ(fork.GetClone().WaitForExit(), SIGKILL);
  EXPECT_THAT(std::string(fork.WaitForFailure().message()), HasSubstr("applied MADV_COLLAPSE"));
}

TEST_P(MappedMemoryTest, ForeignCollapseOfUnfetchedPagesFailsTheAttempt) {
  std::atomic<uint64_t>& is_ready = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.StartClone([&] {
    CheckPages({0, kPagesPerHugePage / 2});
    is_ready = 1;
    sleep(60);
  });
  ASSERT_TRUE(WaitUntil([&] { return is_ready == 1; }));
  ExpectForeignCollapseFailure(fork);
}

TEST_P(MappedMemoryTest, ForeignCollapseOfDiscardedPagesFailsTheAttempt) {
  std::atomic<uint64_t>& is_ready = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.AttachClone([&] {
    AdvisePages({0, kPagesPerHugePage}, MADV_DONTNEED);
    is_ready = 1;
    sleep(60);
  });
  fork.GetSession().SendPages(image_->GetAllPages());
  // The pager maps complete blocks without a fault.
  ASSERT_TRUE(WaitUntil(
      [&] { return host_.GetCounters().installed_pages == image_->GetAllPages().page_count; }));
  fork.GetClone().Release();
  ASSERT_TRUE(WaitUntil([&] { return is_ready == 1; }));
  const uint64_t check_count = host_.GetCounters().collapse_checks;
  ASSERT_TRUE(WaitUntil([&] { return host_.GetCounters().collapse_checks > check_count + 1; }));
  ExpectForeignCollapseFailure(fork);
}

TEST_P(FaultHandlerTest, KillsABlockedCloneAfterTheSourceTimeout) {
  TestHost host({.source_timeout = 200ms, .max_copied_bytes = GetParam() ? 0 : UINT64_MAX});
  std::atomic<uint64_t>& read_count = CreateSharedCounter();
  TestFork fork(host, image_);
  fork.GetSession().SetPaused(true);
  fork.StartClone([&] { read_count += IsZero(GetTestPage(1), 1) ? 1 : 2; });
  EXPECT_EQ(fork.WaitForFailure(),
            absl::UnavailableError(
                "page source lost: the page at 0x551000001000 did not arrive within 200 ms"));
  EXPECT_EQ(fork.GetClone().WaitForExit(), SIGKILL);
  EXPECT_EQ(read_count, 0);
}

TEST_P(FaultHandlerTest, DetachKillsABlockedChildBeforeItCanReadZeros) {
  std::atomic<uint64_t>& read_count = CreateSharedCounter();
  TestFork fork(host_, image_);
  fork.GetSession().SetPaused(true);
  for (PageIndex page = 0; page < 20; ++page) {
    fork.StartClone(
        [&] { RunInChild([&] { read_count += IsZero(GetTestPage(page), 1) ? 1 : 2; }); });
    ASSERT_TRUE(WaitUntil([&] { return fork.GetSession().IsRequested(page); }));
    fork.DetachClone();
    EXPECT_EQ(fork.GetClone().WaitForExit(), SIGKILL);
  }
  EXPECT_EQ(read_count, 0);
}

}  // namespace
}  // namespace flockfork
