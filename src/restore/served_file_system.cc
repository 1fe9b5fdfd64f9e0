#include "restore/served_file_system.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <set>

#include "files/view/fetch_pool.h"
#include "files/view/fuse_server.h"
#include "process/kernel_time.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr fuse_ino_t kMissingDirectoryInode = FUSE_ROOT_ID + 1;
constexpr char kMissingDirectoryName[] = "flockfork";
constexpr fuse_ino_t kFirstInode = FUSE_ROOT_ID + 2;
constexpr double kCacheSeconds = 1e9;  // The files never change.

}  // namespace

class ServedFileSystem::Server {
 public:
  Server(const proto::Descriptor& descriptor, std::shared_ptr<PageSource> pages,
         std::function<void(const absl::Status&)> on_read_failure)
      : uid_(descriptor.uid()),
        read_flags_(kFirstInode + descriptor.open_files_size()),
        pages_(std::move(pages)),
        on_read_failure_(std::move(on_read_failure)) {
    for (fuse_ino_t inode = kFirstInode; const proto::OpenFile& file : descriptor.open_files()) {
      if (file.has_regular_file()) files_[inode] = file.regular_file();
      if (file.revoked_size_bytes() > 0) {
        files_[inode].mutable_contents()->set_size_bytes(file.revoked_size_bytes());
        revoked_inodes_.insert(inode);
      }
      ++inode;
    }
  }

  ~Server() { fetch_pool_.StopThreads(); }

  absl::Status Start() {
    static constexpr fuse_lowlevel_ops kOperations = {.lookup = HandleLookup,
                                                      .getattr = HandleGetattr,
                                                      .open = HandleOpen,
                                                      .read = HandleRead,
                                                      .opendir = HandleOpendir};
    FF_ASSIGN_OR_RETURN(fuse_server_, FuseServer::Start(kOperations, this));
    return absl::OkStatus();
  }

  FuseServer& GetFuseServer() const { return *fuse_server_; }

  bool WasRead(fuse_ino_t inode) const { return read_flags_.at(inode); }

  bool IsRevoked(fuse_ino_t inode) const { return revoked_inodes_.contains(inode); }

  bool DeleteMissingDirectory() const {
    const auto result = std::make_shared<std::promise<int>>();
    fuse_server_->PostReply([this, result] {
      result->set_value(fuse_lowlevel_notify_delete(fuse_server_->GetSession(), FUSE_ROOT_ID,
                                                    kMissingDirectoryInode, kMissingDirectoryName,
                                                    sizeof kMissingDirectoryName - 1));
    });
    return result->get_future().get() == 0;
  }

 private:
  static Server& GetServer(fuse_req_t request) {
    return *static_cast<Server*>(fuse_req_userdata(request));
  }

  struct stat GetAttributes(fuse_ino_t inode) const {
    struct stat attributes {
      .st_ino = inode, .st_nlink = 1, .st_mode = S_IFDIR | 0500, .st_uid = uid_
    };
    if (const auto file = files_.find(inode); file != files_.end()) {
      // A socket cannot be reopened through procfs, and a nested fork revokes it too.
      attributes.st_mode = (IsRevoked(inode) ? S_IFSOCK : S_IFREG) | 0400;
      attributes.st_size = static_cast<off_t>(file->second.contents().size_bytes());
      attributes.st_blocks = (attributes.st_size + 511) / 512;
      attributes.st_mtim = ToTimespec(file->second.modification_time_ns());
      attributes.st_ctim = ToTimespec(file->second.identity().change_time_ns());
    }
    return attributes;
  }

  // A read at the end of a file reaches the server only as a request for expired attributes.
  double GetAttributeTimeout(fuse_ino_t inode) const {
    return files_.contains(inode) && !IsRevoked(inode) && !WasRead(inode) ? 0 : kCacheSeconds;
  }

  static void HandleLookup(fuse_req_t request, fuse_ino_t /*parent*/, const char* name) {
    const bool is_directory = std::string_view(name) == kMissingDirectoryName;
    const fuse_ino_t inode =
        is_directory ? kMissingDirectoryInode : kFirstInode + ParseNumber(name);
    const fuse_entry_param entry{
        .ino = is_directory || GetServer(request).files_.contains(inode) ? inode : 0,
        .attr = GetServer(request).GetAttributes(inode),
        .attr_timeout = GetServer(request).GetAttributeTimeout(inode),
        .entry_timeout = kCacheSeconds};
    fuse_reply_entry(request, &entry);
  }

  static void HandleGetattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    Server& server = GetServer(request);
    if (file != nullptr) server.read_flags_.at(inode) = true;  // fstat(2) names no file.
    const struct stat attributes = server.GetAttributes(inode);
    fuse_reply_attr(request, &attributes, server.GetAttributeTimeout(inode));
  }

  static void HandleOpen(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
    file->keep_cache = 1;
    file->noflush = 1;  // Closing the file must not wait for the server.
    fuse_reply_open(request, file);
  }

  // Programs such as find(1) open "." without O_DIRECTORY, only to return there. Reading that
  // descriptor fails with ENOSYS.
  static void HandleOpendir(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
    if ((file->flags & O_DIRECTORY) != 0) {
      fuse_reply_err(request, ENOENT);
    } else {
      fuse_reply_open(request, file);
    }
  }

  static void HandleRead(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                         fuse_file_info* /*file*/) {
    Server& server = GetServer(request);
    server.read_flags_.at(inode) = true;
    const proto::FileContents& contents = server.files_.at(inode).contents();
    const uint64_t start = std::min<uint64_t>(offset, contents.size_bytes());
    const uint64_t end = std::min(start + size, contents.size_bytes());
    server.fetch_pool_.SubmitFetch([=, &server, &contents] {
      std::vector<std::byte> pages(RoundUp(end, kPageSize) - RoundDown(start, kPageSize));
      const bool is_read = server.ReadPages(contents.first_page() + start / kPageSize, pages);
      server.fuse_server_->PostReply([=, pages = std::move(pages)] {
        if (!is_read) return fuse_reply_err(request, EIO);
        return fuse_reply_buf(
            request, reinterpret_cast<const char*>(pages.data()) + start % kPageSize, end - start);
      });
    });
  }

  bool ReadPages(PageIndex first_page, std::span<std::byte> destination) {
    // The clone is dead by then, and each further request would wait for the source timeout.
    if (has_read_failed_) return false;
    const absl::Status status = pages_->ReadPages(first_page, destination);
    has_read_failed_ = !status.ok();
    if (has_read_failed_) on_read_failure_(status);
    return status.ok();
  }

  uid_t uid_;
  std::vector<std::atomic<bool>> read_flags_;  // By inode.
  std::map<fuse_ino_t, proto::OpenFile::RegularFile> files_;
  std::set<fuse_ino_t> revoked_inodes_;  // These files have only a size.
  std::shared_ptr<PageSource> pages_;
  std::function<void(const absl::Status&)> on_read_failure_;
  bool has_read_failed_ = false;  // Used only by the pool's thread.
  FetchPool fetch_pool_{/*max_thread_count=*/1};
  std::unique_ptr<FuseServer> fuse_server_;
};

ServedFileSystem::ServedFileSystem() = default;
ServedFileSystem::~ServedFileSystem() = default;

absl::StatusOr<std::unique_ptr<ServedFileSystem>> ServedFileSystem::Mount(
    const proto::Descriptor& descriptor, std::shared_ptr<PageSource> pages,
    std::function<void(const absl::Status&)> on_read_failure) {
  std::unique_ptr<ServedFileSystem> file_system(new ServedFileSystem);
  file_system->server_ =
      std::make_unique<Server>(descriptor, std::move(pages), std::move(on_read_failure));
  FF_RETURN_IF_ERROR(file_system->server_->Start());
  FF_ASSIGN_OR_RETURN(file_system->mount_, file_system->GetServer().CreateMount());
  file_system->missing_directory_.Reset(
      openat(file_system->mount_.Get(), kMissingDirectoryName, O_PATH | O_CLOEXEC));
  if (!file_system->missing_directory_.IsValid() ||
      !file_system->server_->DeleteMissingDirectory()) {
    return absl::InternalError("creating a deleted directory on FUSE failed");
  }
  return file_system;
}

FuseServer& ServedFileSystem::GetServer() const { return server_->GetFuseServer(); }

bool ServedFileSystem::WasFileRead(int file_index) const {
  return server_->WasRead(kFirstInode + file_index);
}

absl::StatusOr<UniqueFd> ServedFileSystem::OpenFile(int file_index) const {
  const int flags = server_->IsRevoked(kFirstInode + file_index) ? O_PATH : O_RDONLY;
  UniqueFd file(openat(mount_.Get(), absl::StrCat(file_index).c_str(), flags | O_CLOEXEC));
  if (!file.IsValid()) return MakeErrnoError("opening served file %d failed", file_index);
  return file;
}

}  // namespace flockfork
