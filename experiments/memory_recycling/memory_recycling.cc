// Times the installation of an image on a VM whose hypervisor takes free memory back, with and
// without spare memory that is freed just before it is needed. See journal/page-landing.md.
//
// Usage: memory_recycling SIZE_MIB THREAD_COUNT none|inline|thread|late none|spare|prefault
//
// The third argument selects when each 2 MiB block is collapsed. The fourth selects what is freed
// before each block: nothing, a huge page that has been resident all along, or one just populated.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <functional>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

constexpr size_t kBlockBytes = 2 << 20;
constexpr size_t kCopyBytes = 256 << 10;
constexpr int kAdviceCollapse = 25;
// Longer than the kernel needs to report all free memory.
constexpr auto kReportingDelay = 6s;

void Require(bool condition, const char* operation) {
  if (condition) return;
  std::perror(operation);
  std::_Exit(EXIT_FAILURE);
}

std::byte* MapBlocks(size_t block_count) {
  void* memory = mmap(nullptr, (block_count + 1) * kBlockBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  Require(memory != MAP_FAILED, "mmap");
  auto* start = static_cast<std::byte*>(memory);
  start += kBlockBytes - reinterpret_cast<uintptr_t>(memory) % kBlockBytes;
  madvise(start, block_count * kBlockBytes, MADV_HUGEPAGE);
  return start;
}

int RegisterBlocks(std::byte* start, size_t block_count) {
  const int fd = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API};
  uffdio_register request{.range = {reinterpret_cast<uint64_t>(start), block_count * kBlockBytes},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
  Require(ioctl(fd, UFFDIO_API, &api) == 0 && ioctl(fd, UFFDIO_REGISTER, &request) == 0,
          "userfaultfd");
  return fd;
}

void CopyBlock(int fd, std::byte* block) {
  thread_local const std::vector<char> source(kCopyBytes, 1);
  for (size_t offset = 0; offset < kBlockBytes; offset += kCopyBytes) {
    uffdio_copy request{.dst = reinterpret_cast<uint64_t>(block + offset),
                        .src = reinterpret_cast<uint64_t>(source.data()),
                        .len = kCopyBytes};
    Require(ioctl(fd, UFFDIO_COPY, &request) == 0, "UFFDIO_COPY");
  }
}

void CollapseBlock(std::byte* block) {
  while (madvise(block, kBlockBytes, kAdviceCollapse) != 0) Require(errno == EAGAIN, "collapse");
}

void VisitInParallel(size_t block_count, int thread_count,
                     const std::function<void(size_t)>& visit) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = 0; (index = next_index++) < block_count;) visit(index);
    });
  }
}

void TimeStep(const char* name, const std::function<void()>& step) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_clock = std::clock();
  step();
  std::printf("%s %.2f s (CPU %.2f s); ", name,
              std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count(),
              static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC);
}

}  // namespace

int main(int argument_count, char** arguments) {
  Require(argument_count == 5, "expected SIZE_MIB THREAD_COUNT COLLAPSE_MODE MEMORY_MODE");
  const size_t block_count = std::stoul(arguments[1]) / 2;
  const int thread_count = std::stoi(arguments[2]);
  const std::string collapse_mode = arguments[3];
  const std::string memory_mode = arguments[4];

  std::byte* image = MapBlocks(block_count);
  std::byte* spare = MapBlocks(block_count);
  const int fd = RegisterBlocks(image, block_count);
  const auto populate_spare = [&](size_t index) {
    madvise(spare + index * kBlockBytes, kBlockBytes, MADV_POPULATE_WRITE);
  };
  if (memory_mode == "spare") {
    TimeStep("populate", [&] { VisitInParallel(block_count, thread_count, populate_spare); });
    madvise(spare, block_count * kBlockBytes, MADV_FREE);
  }
  std::this_thread::sleep_for(kReportingDelay);

  std::vector<std::atomic<bool>> is_copied(block_count);
  const auto install_block = [&](size_t index) {
    if (memory_mode == "prefault") populate_spare(index);
    if (memory_mode != "none") madvise(spare + index * kBlockBytes, kBlockBytes, MADV_DONTNEED);
    CopyBlock(fd, image + index * kBlockBytes);
    is_copied[index] = true;
    is_copied[index].notify_one();
    if (collapse_mode == "inline") CollapseBlock(image + index * kBlockBytes);
  };
  const auto collapse_image = [&] {
    for (size_t index = 0; index < block_count; ++index) {
      is_copied[index].wait(false);
      CollapseBlock(image + index * kBlockBytes);
    }
  };
  TimeStep("total", [&] {
    const std::jthread collapser([&] {
      if (collapse_mode == "thread") collapse_image();
    });
    TimeStep("install", [&] { VisitInParallel(block_count, thread_count, install_block); });
    if (collapse_mode == "late") collapse_image();
  });

  close(fd);
  munmap(image, block_count * kBlockBytes);
  std::this_thread::sleep_for(250ms);
  TimeStep("repopulate", [&] { VisitInParallel(block_count, 1, populate_spare); });
  std::puts("");
}
