#include "unlinked_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>

#include "content.h"

namespace flockfork::promises {

int CreateUnlinkedFile(std::span<const uint8_t> bytes) {
  std::string path = "/tmp/promise-workload-XXXXXX";
  const int write_fd = mkstemp(path.data());
  const int read_fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  RequireSuccess(write_fd >= 0 && read_fd >= 0 && unlink(path.c_str()) == 0, "mkstemp");
  RequireSuccess(write(write_fd, bytes.data(), bytes.size()) == std::ssize(bytes), "write");
  close(write_fd);
  return read_fd;
}

UnlinkedFile::UnlinkedFile(uint64_t size) : size_(size), offset_(size / 3) {
  if (size == 0) return;
  fd_ = CreateUnlinkedFile(GenerateBytes(seed_, size));
  RequireSuccess(lseek(fd_, static_cast<off_t>(offset_), SEEK_SET) >= 0, "lseek");
}

void UnlinkedFile::VerifyRemainder(const Recorder& recorder) {
  if (fd_ < 0) return;
  std::vector<uint8_t> actual;
  std::array<uint8_t, 50000> buffer{};
  ssize_t count = 0;
  while ((count = read(fd_, buffer.data(), buffer.size())) > 0) {
    actual.insert(actual.end(), buffer.begin(), buffer.begin() + count);
  }
  const int error_number = count < 0 ? errno : 0;
  const std::vector<uint8_t> contents = GenerateBytes(seed_, size_);
  recorder.RecordEvent("file_read",
                       {{"errno", error_number},
                        {"digest", ComputeDigest(actual)},
                        {"expected_digest", ComputeDigest(std::span(contents).subspan(offset_))}});
  offset_ = size_;
}

}  // namespace flockfork::promises
