// The part of Image that changes pages by each route that the kernel offers.
#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <sstream>

#include "image.h"
#include "unlinked_file.h"

namespace flockfork::promises {
namespace {

// docs/process-state.md: a file that has changed more recently is copied instead of watched.
constexpr useconds_t kMinFileAgeUs = 30'000;

int ReopenFile(int fd, int flags) {
  return open(("/proc/self/fd/" + std::to_string(fd)).c_str(), flags | O_CLOEXEC);
}

void MovePages(uint8_t* source, uint64_t size, uint8_t* destination) {
  RequireSuccess(
      mremap(source, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, destination) == destination,
      "mremap");
}

struct Mapping {
  uint64_t offset = 0;
  uint64_t size = 0;
  bool has_file = false;
};

// Returns the mappings that overlap `memory`, clipped to it.
std::vector<Mapping> ListMappings(std::span<const uint8_t> memory) {
  const auto address = reinterpret_cast<uint64_t>(memory.data());
  std::vector<Mapping> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    uint64_t start = 0;
    uint64_t end = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> start >> separator >> end;
    start = std::max(start, address);
    end = std::min(end, address + memory.size());
    if (start >= end) continue;
    mappings.push_back({start - address, end - start, line.find('/') != std::string::npos});
  }
  return mappings;
}

void MoveMappings(std::span<uint8_t> source, uint8_t* destination) {
  for (const Mapping& mapping : ListMappings(source)) {
    MovePages(&source[mapping.offset], mapping.size, destination + mapping.offset);
  }
}

void ReadFromFile(std::span<const uint8_t> contents, std::span<uint8_t> destination, int flags) {
  const int fd = CreateUnlinkedFile(contents);
  // tmpfs supports O_DIRECT only since Linux 6.6.
  RequireSuccess(fcntl(fd, F_SETFL, flags) == 0 || errno == EINVAL, "F_SETFL");
  RequireSuccess(read(fd, destination.data(), destination.size()) == std::ssize(contents), "read");
  close(fd);
}

void WriteAndClose(int fd, uint64_t offset, std::span<const uint8_t> contents) {
  const ssize_t count = pwrite(fd, contents.data(), contents.size(), static_cast<off_t>(offset));
  RequireSuccess(count == std::ssize(contents), "pwrite");
  close(fd);
}

void AdviseMemory(std::span<uint8_t> memory, int advice) {
  RequireSuccess(madvise(memory.data(), memory.size(), advice) == 0,
                 "madvise with advice " + std::to_string(advice));
}

}  // namespace

void Image::ApplyChange(const ChangePlan& change, const Recorder& recorder) {
  ResolveFreedPages();
  const uint64_t page_count = std::min(change.page_count, plan_.page_count);
  const uint64_t first_page = GetRandomValue() % (plan_.page_count - page_count + 1);
  const Range range = {first_page * kPageSize, page_count * kPageSize};
  const std::span memory(GetAddress(range), range.size);
  if (change.route == "dontneed") {
    AdviseMemory(memory, MADV_DONTNEED);
    ExpectZeros(range);
  } else if (change.route == "free") {
    AdviseMemory(memory, MADV_FREE);
    freed_range_ = range;
  } else if (change.route == "mmap") {
    MapMemory(range.size, MAP_PRIVATE | MAP_FIXED, memory.data());
    ExpectZeros(range);
    WriteRandomBytes("store", {range.offset, range.size / 2});
  } else if (change.route == "exchange") {
    recorder.RecordEvent("remap_call");
    ExchangeHalves({range.offset, page_count / 2 * 2 * kPageSize});
  } else if (change.route == "move") {
    recorder.RecordEvent("remap_call");
    MoveMapping();
  } else if (change.route == "pageout") {
    AdviseMemory(memory, MADV_PAGEOUT);
  } else if (change.route == "collapse") {
    madvise(bytes_, plan_.page_count * kPageSize, MADV_COLLAPSE);  // The kernel may refuse it.
  } else {
    WriteRandomBytes(change.route, range);
  }
  recorder.RecordEvent(
      "change", {{"route", change.route}, {"first_page", first_page}, {"page_count", page_count}});
}

void Image::WriteRandomBytes(std::string_view route, Range range) {
  edits_.push_back({.kind = Edit::kRandomFill, .range = range, .seed = GetRandomValue()});
  std::vector<uint8_t> buffer(range.size + kPageSize);
  for (uint64_t offset = 0; offset < range.size; offset += kPageSize) {
    ApplyEdit(edits_.back(), (range.offset + offset) / kPageSize, Page(&buffer[offset], kPageSize));
  }
  const std::span contents(buffer.data(), range.size);
  const std::span memory(GetAddress(range), range.size);
  if (route == "store") {
    std::ranges::copy(contents, memory.begin());
  } else if (route == "read" || route == "direct-read") {
    ReadFromFile(contents, memory, route == "read" ? 0 : O_DIRECT);
  } else if (route == "proc-mem") {
    WriteAndClose(open("/proc/self/mem", O_WRONLY | O_CLOEXEC),
                  reinterpret_cast<uint64_t>(memory.data()), contents);
  } else if (route == "process-vm") {
    const iovec source = {contents.data(), range.size};
    const iovec destination = {memory.data(), range.size};
    RequireSuccess(
        process_vm_writev(getpid(), &source, 1, &destination, 1, 0) == std::ssize(memory),
        "process_vm_writev");
  } else {
    RequireSuccess(route == "file-write", "parsing the route " + std::string(route));
    WriteAndClose(ReopenFile(file_fd_, O_WRONLY), range.offset, contents);
    AdviseMemory(memory, MADV_DONTNEED);  // Private copies would hide the new bytes.
    usleep(kMinFileAgeUs);
  }
}

void Image::ExchangeHalves(Range range) {
  if (range.size == 0) return;
  const uint64_t half_size = range.size / 2;
  uint8_t* const memory = GetAddress(range);
  uint8_t* const temporary = MapMemory(half_size, MAP_PRIVATE);
  MoveMappings({memory, half_size}, temporary);
  MoveMappings({memory + half_size, half_size}, memory);
  MoveMappings({temporary, half_size}, memory + half_size);
  edits_.push_back({.kind = Edit::kExchange, .range = range});
  may_be_split_ = true;
}

void Image::MoveMapping() {
  const uint64_t size = plan_.page_count * kPageSize;
  uint8_t* const destination = MapMemory(size, MAP_PRIVATE);
  if (may_be_split_) {
    MoveMappings({bytes_, size}, destination);
  } else {
    MovePages(bytes_, size, destination);
  }
  bytes_ = destination;
}

void Image::ReplaceWithFileMapping() {
  const uint64_t size = plan_.page_count * kPageSize;
  file_fd_ = CreateUnlinkedFile({bytes_, size});
  RequireSuccess(
      mmap(bytes_, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file_fd_, 0) == bytes_,
      "mmap of a file");
  usleep(kMinFileAgeUs);
}

bool Image::IsMappedFromHostImage() const {
  return !plan_.is_shared && !plan_.is_file &&
         std::ranges::any_of(ListMappings({bytes_, plan_.page_count * kPageSize}),
                             &Mapping::has_file);
}

void Image::ResolveFreedPages() {
  const Range range = std::exchange(freed_range_, {});
  for (uint64_t offset = range.offset; offset < range.offset + range.size; offset += kPageSize) {
    const Page page = GetPage(offset / kPageSize);
    if (!IsZero(page)) {
      // Makes the page dirty. The kernel could reclaim it between a plain load and store.
      std::atomic_ref(page[0]).fetch_add(1);
      std::atomic_ref(page[0]).fetch_sub(1);
      if (!IsZero(page)) continue;
    }
    ExpectZeros({offset, kPageSize});
  }
}

}  // namespace flockfork::promises
