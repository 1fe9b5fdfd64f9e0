#pragma once

#include <deque>

#include "files/file_client.h"
#include "files/file_lookup.h"
#include "files/view/fetch_pool.h"
#include "files/view/fuse_server.h"
#include "files/view/prefetch_policy.h"
#include "files/view/read_history.h"
#include "files/view/view_users.h"

namespace flockfork {

// Presents a parent's whole root directory as one read-only FUSE file system that never changes, so
// that the kernel caches all of it. Thread-safe.
class ViewFileSystem {
 public:
  // `client` and `users` must outlive the result. Its destructor stops `client`.
  static absl::StatusOr<std::unique_ptr<ViewFileSystem>> Start(FileClient& client, ViewUsers& users,
                                                               ReadHistory& history, FileNode root);
  ~ViewFileSystem();

  FuseServer& GetServer() const { return *server_; }

 private:
  // Where an operation gets its answers and bytes: from this host's caches, or from the network.
  class Fetcher;
  using Reply = std::function<void()>;
  // Can run twice, and on any thread. The reply runs on the server's thread.
  using Operation = std::function<absl::StatusOr<Reply>(const Fetcher&)>;

  ViewFileSystem(FileClient& client, ViewUsers& users, ReadHistory& history)
      : client_(client), users_(users), read_predictor_(history, client.GetOwnerUid()) {}

  // On the server's thread.
  void HandleLookup(fuse_req_t request, const FileNode& directory, const char* name);
  void HandleGetattr(fuse_req_t request, const FileNode& node, fuse_file_info* file);
  void HandleReadlink(fuse_req_t request, const FileNode& link);
  void HandleOpen(fuse_req_t request, const FileNode& node, fuse_file_info* file);
  void HandleRead(fuse_req_t request, const FileNode& node, size_t size, off_t offset,
                  fuse_file_info* file);
  void HandleReaddir(fuse_req_t request, const FileNode& directory, size_t size, off_t offset,
                     fuse_file_info* file);
  void HandleGetxattr(fuse_req_t request, const FileNode& node, const char* name, size_t size);
  void HandleListxattr(fuse_req_t request, const FileNode& node, size_t size);
  template <auto Handler, typename... Arguments>
  static void CallHandler(fuse_req_t request, fuse_ino_t node_id, Arguments... arguments);

  void RunOperation(fuse_req_t request, Operation operation);
  void StartPrefetch(std::vector<FilePrefetchPolicy::Batch> batches);
  void StartPrefetch(const std::vector<BlockName>& blocks);
  fuse_entry_param RegisterNode(FileNode node);
  void SendPlaceholderEntry(fuse_req_t request);
  // Returns the indexes of the entries in the order in which the parent would list them.
  const std::vector<int>& GetListingOrder(const proto::FileAnswer& listing);
  void SendEntries(fuse_req_t request, const FileNode& directory, const proto::FileAnswer& listing,
                   size_t size, off_t offset);

  FileClient& client_;
  ViewUsers& users_;
  // These six are used only on the server's thread. A node's ID is its index plus 1.
  std::deque<FileNode> nodes_;
  absl::flat_hash_map<const proto::FileAttributes*, fuse_ino_t> node_ids_;
  absl::flat_hash_map<const proto::FileAnswer*, std::vector<int>> listing_orders_;
  proto::FileAttributes placeholder_attributes_;
  FilePrefetchPolicy prefetch_policy_{client_.GetAnswers()};
  ReadPredictor read_predictor_;
  FetchPool fetch_pool_{/*max_thread_count=*/64};
  std::unique_ptr<FuseServer> server_;
};

}  // namespace flockfork
