#pragma once

#include <list>
#include <map>
#include <memory>

#include "base/peer_identity.h"
#include "checkpoint/capture_request.h"
#include "checkpoint/files/channel_capture.h"
#include "checkpoint/files/growing_copy.h"
#include "checkpoint/files/memory_files.h"

namespace flockfork {

// Describes the file descriptors of a paused guest, or refuses those without a safe meaning.
class FileCapture {
 public:
  // `connection_fd` is the guest's descriptor for its connection to the daemon.
  FileCapture(const CaptureRequest& request, int connection_fd, MemoryFileTable& memory_files,
              PauseCopier& copier, FrozenImage& image)
      : guest_(request.guest),
        connection_fd_(connection_fd),
        trusts_file_timestamps_(request.trusts_file_timestamps),
        detaches_descriptors_(request.detaches_descriptors),
        detaches_shared_state_(request.detaches_shared_state),
        stdout_is_result_(request.stdout_is_result),
        parent_pid_(request.parent_pid),
        initial_parent_offsets_(request.parent_offsets),
        memory_files_(memory_files),
        copier_(copier),
        image_(image) {}

  // Lists the files and enters them in the memory file table.
  absl::Status ListFiles();
  // Call after MemoryFileTable::CopyFiles.
  absl::Status DescribeFiles(proto::Descriptor& descriptor);
  // Completes the descriptions of volatile files. Call after PauseCopier::StabilizeCopies.
  void AddCopiedFiles();

 private:
  struct CopiedFile {
    std::shared_ptr<GrowingCopy> copy;
    proto::OpenFile* description = nullptr;
    std::shared_ptr<SourceFile> source;
  };

  absl::Status CopyVolatileFile(const GuestFile& file, proto::OpenFile& description);
  absl::Status DescribeKind(const GuestFile& file, proto::OpenFile& description);
  absl::Status DescribeRegularFile(const GuestFile& file, proto::OpenFile& description);
  absl::Status DescribeEpollSet(const GuestFile& file, proto::OpenFile::EpollSet& set) const;
  bool IsStandardOutput(const GuestFile& file) const;
  absl::Status CheckResultStream() const;

  PeerIdentity guest_;
  int connection_fd_;
  bool trusts_file_timestamps_;
  bool detaches_descriptors_;
  bool detaches_shared_state_;
  bool stdout_is_result_;
  pid_t parent_pid_;  // Unless it is 0, the clones have none of the parent's thread IDs.
  std::optional<FileOffsets> initial_parent_offsets_;
  FileOffsets current_parent_offsets_;
  MemoryFileTable& memory_files_;
  PauseCopier& copier_;
  FrozenImage& image_;
  std::vector<GuestFile> files_;
  TimePoint listing_time_;
  std::map<const GuestFile*, std::shared_ptr<SourceFile>> source_files_;
  ChannelEnds channel_ends_;
  std::list<CopiedFile> copied_files_;
};

}  // namespace flockfork
