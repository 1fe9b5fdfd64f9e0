#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "checkpoint/agent/agent_protocol.h"
#include "checkpoint/capture_request.h"
#include "checkpoint/confinement/namespace_capture.h"
#include "checkpoint/delta/page_origins.h"
#include "checkpoint/files/file_capture.h"
#include "checkpoint/frozen_image.h"
#include "checkpoint/memory/mapping_capture.h"

namespace flockfork {

// The steps of one capture that read the guest's files and memory. Each can block on a file system,
// so this object owns all that they use. Call them in order.
class ImageCapture {
 public:
  // With `reads_flags` the pause is longer, and covers memory that fork(2) omits.
  ImageCapture(CaptureRequest request, const agent_protocol::Hello& hello,
               std::shared_ptr<const RegistrationProbes> probe, bool reads_flags);

  // Before the pause. Affects speed only.
  absl::Status OpenMappedFiles();
  absl::Status CheckAgentCode(pid_t caller_tid);

  // While no thread runs the guest's program. Threads may be in a ThreadQuery.
  absl::Status ListFilesAndMappings(pid_t caller_tid);

  // While all threads are stopped.
  absl::Status ReadRobustLists(std::vector<uint64_t> head_addresses);

  // While all threads are stopped: copies what fork(2) does not freeze, and describes the open
  // files.
  absl::Status CaptureUnfrozenState();

  // After the pause: completes the descriptor and the image. Does neither if `snapshot` lacks
  // memory, in which case the capture must be repeated with `reads_flags`.
  absl::Status DescribeImage(std::shared_ptr<SnapshotProcess> snapshot);

  proto::Descriptor& GetDescriptor() { return descriptor_; }
  Duration GetCopyDuration() const { return copy_duration_; }
  // Returns null unless DescribeImage has completed the image.
  std::unique_ptr<FrozenImage> TakeImage() { return is_complete_ ? std::move(image_) : nullptr; }
  const std::shared_ptr<const PageOrigins>& GetOrigins() const { return origins_; }
  std::shared_ptr<const FileRoots> GetFileRoots() const { return namespaces_.GetFileRoots(); }

 private:
  absl::Status DescribeSnapshot(const std::shared_ptr<SnapshotProcess>& snapshot);
  absl::Status DescribeLayout(const std::shared_ptr<SnapshotProcess>& snapshot,
                              const RangeSet& zero_ranges);

  const CaptureRequest request_;
  const agent_protocol::Hello hello_;
  const std::shared_ptr<const RegistrationProbes> probe_;
  const bool reads_flags_;
  const RangeSet scratch_ranges_;
  MappingCapture mappings_;
  NamespaceCapture namespaces_;
  std::map<uint64_t, std::set<uint64_t>> robust_list_pages_;  // By the address of the head.
  RangeSet unfetched_ranges_;
  InheritedMemory inherited_;  // Without its unfetched ranges and its userfaultfd.
  proto::Descriptor descriptor_;
  std::unique_ptr<FrozenImage> image_ = std::make_unique<FrozenImage>();
  std::shared_ptr<const PageOrigins> origins_;
  MemoryFileTable memory_files_;
  PauseCopier copier_;
  std::optional<FileCapture> files_;  // Holds the guest's files open, so only during the pause.
  Duration copy_duration_{};
  bool is_complete_ = false;
};

}  // namespace flockfork
