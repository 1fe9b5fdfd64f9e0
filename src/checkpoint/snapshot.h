#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "base/time.h"
#include "checkpoint/capture_request.h"
#include "memory/page_source.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

class FrozenImage;
class PageOrigins;
struct FileRoots;

// The frozen state of a guest. It outlives the guest, and ends with this object or the daemon.
// Thread-safe.
class Snapshot : public PageSource {
 public:
  // Pauses the guest, captures it and resumes it. Whatever the outcome, the guest continues
  // unchanged and its agent has been told to return, so the caller sends its reply next.
  // Unimplemented names state that cannot be forked or a limit that it exceeds.
  //
  // No other thread of the calling process may wait for arbitrary children (waitpid(-1)).
  static absl::StatusOr<std::unique_ptr<Snapshot>> Capture(const CaptureRequest& request);

  ~Snapshot() override;

  const proto::Descriptor& GetDescriptor() const { return descriptor_; }
  Duration GetPauseDuration() const { return pause_duration_; }
  // The part of the pause spent copying memory that fork(2) does not freeze.
  Duration GetCopyDuration() const { return copy_duration_; }
  // A copy of the result retains the snapshot process after this object has ended.
  const std::shared_ptr<const PageOrigins>& GetOrigins() const { return origins_; }
  const std::shared_ptr<const FileRoots>& GetFileRoots() const { return file_roots_; }

  // Padding and zero runs read as zeros. DataLoss is permanent: the snapshot process was killed,
  // or a file that backs the range has changed since the fork.
  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;

 private:
  Snapshot();

  proto::Descriptor descriptor_;
  std::unique_ptr<FrozenImage> image_;
  std::shared_ptr<const PageOrigins> origins_;
  std::shared_ptr<const FileRoots> file_roots_;
  Duration pause_duration_{};
  Duration copy_duration_{};
};

}  // namespace flockfork
