#pragma once

#include <absl/synchronization/mutex.h>

#include <array>
#include <atomic>
#include <memory>

#include "base/peer_identity.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "checkpoint/byte_source.h"
#include "checkpoint/memory/page_holds.h"
#include "checkpoint/memory/snapshot_exit_hold.h"
#include "proto/descriptor.pb.h"
#include "system/procfs.h"

namespace flockfork {

// The fork(2) child of a guest, whose memory the kernel keeps frozen by copy-on-write. It ends with
// this object. Offsets are guest addresses.
class SnapshotProcess : public ByteSource {
 public:
  // Makes the agent on `connection_fd` fork. The memory is frozen once WaitForFork has succeeded.
  static absl::StatusOr<std::shared_ptr<SnapshotProcess>> StartFork(int connection_fd);
  static absl::Status WaitForFork(int connection_fd, TimePoint deadline);
  ~SnapshotProcess() override;

  // Identifies the process and opens its memory. The guest need not be paused for this.
  absl::Status Open(const PeerIdentity& guest, const proto::Descriptor& descriptor, bool is_clone,
                    TimePoint deadline);

  // Succeeds if the process still runs the agent. What was read from /proc/PID before this call
  // then describes the snapshot, and not a dying process, whose pages look untouched, or another.
  absl::Status CheckAlive(TimePoint deadline);

  // Whether the process has ended or is ending. Unlike HasExited, it does not require Open.
  bool IsConnectionClosed(TimePoint deadline);

  // Returns the snapshot's mappings with their flags. Of each range in `large_ranges`, only a
  // mapping at the range's start is listed. Call CheckAlive afterwards.
  absl::StatusOr<std::vector<ProcMapping>> ReadMappingFlags(
      std::span<const AddressRange> large_ranges, TimePoint deadline);

  // Keeps the memory at `ranges` even if the process is killed. Call it before other threads use
  // this object, and CheckAlive afterwards.
  absl::Status HoldAtExit(uid_t uid, RangeSet ranges);

  // Prepares a process that serves no more pages for retention. It unmaps `released_ranges`, whose
  // files would keep their locks and their space, and becomes the OOM killer's first choice. Kills
  // the process if that fails. Never blocks.
  void MakeIdle(std::span<const AddressRange> released_ranges);

  // HoldPages fails before this call, and after its first timeout.
  void EnablePageHolds() { can_hold_pages_ = CanPipesHoldPages(); }
  // See RequestPageHolds. Takes at most PageHold::kMaxCount holds.
  absl::StatusOr<std::vector<UniqueFd>> HoldPages(std::span<const PageHold> holds);

  pid_t GetPid() const { return pid_; }
  bool HasExited() const;
  // Returns an O_PATH descriptor that the process claims to have opened for `path`.
  absl::StatusOr<UniqueFd> OpenPath(const std::string& path, TimePoint deadline);

  // Returns what the process claims to have in a page of the vDSO's data, which no other process
  // can read. The result is empty if the kernel does not use that page.
  absl::StatusOr<std::string> ReadKernelPage(uint64_t address, TimePoint deadline);

  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override;
  // Waits for no page. Returns the number of bytes.
  size_t ReadResidentBytes(uint64_t address, std::span<std::byte> destination) const;
  absl::Status WriteWord(uint64_t address, uint64_t word);

 private:
  explicit SnapshotProcess(UniqueFd socket) : socket_(std::move(socket)) {}

  absl::Status Populate(AddressRange range);
  bool RaiseOomScore() const;
  bool SendUnmapCommands(std::span<const AddressRange> ranges);

  const UniqueFd socket_;
  // Held from a command to its answer.
  absl::Mutex call_mutex_;  // Guards no data.
  pid_t pid_ = 0;
  UniqueFd pidfd_;
  UniqueFd memory_;
  Duration populate_timeout_{};
  std::atomic<bool> can_hold_pages_ = false;
  // Each HoldPages takes one, which leaves room in the socket for other commands.
  std::array<absl::Mutex, 5> hold_mutexes_;
  std::atomic<size_t> hold_call_count_ = 0;
  std::unique_ptr<SnapshotExitHold> exit_hold_;
};

}  // namespace flockfork
