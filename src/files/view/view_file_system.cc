#include "files/view/view_file_system.h"

#include <dirent.h>

#include <numeric>

#include "process/kernel_time.h"

namespace flockfork {
namespace {

constexpr double kCacheSeconds = 1e9;
constexpr size_t kPredictedBatchSize = 32;
constexpr uint64_t kMaxPredictedFileBytes = uint64_t{64} << 20;
constexpr off_t kDotEntryCount = 2;

timespec ToSignedTimespec(int64_t nanoseconds) {
  const auto time = std::chrono::nanoseconds(nanoseconds);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

struct stat ToFileStatus(const proto::FileAttributes& attributes) {
  return {.st_ino = attributes.view_inode(),
          .st_nlink = attributes.link_count(),
          .st_mode = attributes.mode(),
          .st_uid = attributes.uid(),
          .st_gid = attributes.gid(),
          .st_rdev = attributes.special_device(),
          .st_size = static_cast<off_t>(attributes.version().size_bytes()),
          .st_blocks = static_cast<blkcnt_t>(attributes.sector_count()),
          .st_atim = ToSignedTimespec(attributes.access_time_ns()),
          .st_mtim = ToSignedTimespec(attributes.version().modification_time_ns()),
          .st_ctim = ToSignedTimespec(attributes.version().change_time_ns())};
}

void ConfigureConnection(void* /*user_data*/, fuse_conn_info* connection) {
  connection->want |= connection->capable & (FUSE_CAP_POSIX_ACL | FUSE_CAP_CACHE_SYMLINKS);
  connection->want &=
      ~(FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_READDIRPLUS_AUTO | FUSE_CAP_SPLICE_READ);
}

// The kernel then opens directories by itself, and caches their entries.
void DeclineOpendir(fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* /*file*/) {
  fuse_reply_err(request, ENOSYS);
}

// `size` is that of getxattr(2).
void SendAttributeValue(fuse_req_t request, const std::string& value, size_t size) {
  if (size == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (size < value.size()) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, value.data(), value.size());
  }
}

void SendExtendedAttribute(fuse_req_t request, const proto::FileAttributes& attributes,
                           std::string_view name, size_t size) {
  for (const auto& attribute : attributes.extended_attributes()) {
    if (attribute.name() == name) return SendAttributeValue(request, attribute.value(), size);
  }
  fuse_reply_err(request, ENODATA);
}

// Each call to the network descends by one directory.
void PrefetchBlocks(FileClient& client, const std::vector<BlockName>& blocks) {
  absl::flat_hash_set<std::string> asked_keys;
  std::vector<proto::FileQuery> queries;
  const auto resolve =
      [&](const proto::FileQuery& query) -> absl::StatusOr<const proto::FileAnswer*> {
    if (const auto* const answer = client.GetAnswers().FindAnswer(query)) return answer;
    if (asked_keys.insert(GetQueryKey(query)).second) queries.push_back(query);
    return absl::NotFoundError("");
  };
  do {
    client.WaitForQueries(std::exchange(queries, {}));
    for (const auto& [path, index] : blocks) {
      const absl::StatusOr<FileNode> file = LookUpPath(resolve, path);
      if (file.ok() && CanPrefetchFile(*file) && index < file->CountBlocks()) {
        resolve(MakeQuery(proto::FileQuery::BLOCK, *file, index)).IgnoreError();
      }
    }
  } while (!queries.empty() && client.PrefetchResults(queries));
}

}  // namespace

class ViewFileSystem::Fetcher {
 public:
  // Without `is_cancelled`, fails instead of waiting for the network.
  explicit Fetcher(FileClient& client, FileClient::CancellationCheck is_cancelled = nullptr)
      : client_(client), is_cancelled_(std::move(is_cancelled)) {}

  absl::StatusOr<const proto::FileAnswer*> operator()(const proto::FileQuery& query) const {
    if (const proto::FileAnswer* const answer = client_.GetAnswers().FindAnswer(query))
      return answer;
    FF_ASSIGN_OR_RETURN(const FileClient::Result result, FetchResult(query));
    return result.answer;
  }

  // Stops at the end of the block that contains `offset`.
  absl::StatusOr<FileClient::Result> ReadBytes(const FileNode& file, uint64_t offset,
                                               uint64_t max_bytes) const {
    const auto query = MakeQuery(proto::FileQuery::BLOCK, file, offset / kFileBlockBytes);
    offset %= kFileBlockBytes;
    if (const proto::FileAnswer* const answer = client_.GetAnswers().FindAnswer(query)) {
      if (auto data = client_.ReadCachedBlock(*answer, offset, max_bytes)) {
        return FileClient::Result{answer, *std::move(data)};
      }
    }
    FF_ASSIGN_OR_RETURN(FileClient::Result result, FetchResult(query));
    result.data = result.data.substr(std::min(offset, result.data.size()), max_bytes);
    return result;
  }

 private:
  absl::StatusOr<FileClient::Result> FetchResult(const proto::FileQuery& query) const {
    if (is_cancelled_ == nullptr) return absl::NotFoundError("");
    return client_.FetchResult(query, is_cancelled_);
  }

  FileClient& client_;
  const FileClient::CancellationCheck is_cancelled_;
};

// The server and the pool call each other.
ViewFileSystem::~ViewFileSystem() {
  client_.StopFetching();
  fetch_pool_.StopThreads();
}

template <auto Handler, typename... Arguments>
void ViewFileSystem::CallHandler(fuse_req_t request, fuse_ino_t node_id, Arguments... arguments) {
  auto& file_system = *static_cast<ViewFileSystem*>(fuse_req_userdata(request));
  (file_system.*Handler)(request, file_system.nodes_.at(node_id - 1), arguments...);
}

absl::StatusOr<std::unique_ptr<ViewFileSystem>> ViewFileSystem::Start(FileClient& client,
                                                                      ViewUsers& users,
                                                                      ReadHistory& history,
                                                                      FileNode root) {
  static constexpr fuse_lowlevel_ops kOperations = {
      .init = ConfigureConnection,
      .lookup = CallHandler<&ViewFileSystem::HandleLookup>,
      .getattr = CallHandler<&ViewFileSystem::HandleGetattr>,
      .readlink = CallHandler<&ViewFileSystem::HandleReadlink>,
      .open = CallHandler<&ViewFileSystem::HandleOpen>,
      .read = CallHandler<&ViewFileSystem::HandleRead>,
      .opendir = DeclineOpendir,
      .getxattr = CallHandler<&ViewFileSystem::HandleGetxattr>,
      .listxattr = CallHandler<&ViewFileSystem::HandleListxattr>,
      .readdirplus = CallHandler<&ViewFileSystem::HandleReaddir>};
  std::unique_ptr<ViewFileSystem> file_system(new ViewFileSystem(client, users, history));
  file_system->RegisterNode(std::move(root));
  FF_ASSIGN_OR_RETURN(file_system->server_, FuseServer::Start(kOperations, file_system.get()));
  return file_system;
}

// No process gets an error that its parent would not get: it is killed first.
void ViewFileSystem::RunOperation(fuse_req_t request, Operation operation) {
  if (const absl::StatusOr<Reply> reply = operation(Fetcher(client_)); reply.ok())
    return (*reply)();
  fetch_pool_.SubmitFetch(
      [this, request, tid = fuse_req_ctx(request)->pid, operation = std::move(operation)] {
        absl::StatusOr<Reply> reply =
            operation(Fetcher(client_, [tid] { return IsThreadKilled(tid); }));
        if (reply.ok()) return server_->PostReply(*std::move(reply));
        if (!absl::IsCancelled(reply.status())) users_.FailUser(tid, reply.status());
        // The reader of a nested fork takes ESTALE for a changed file.
        const int error_number = absl::IsDataLoss(reply.status()) ? ESTALE : EIO;
        server_->PostReply([request, error_number] { fuse_reply_err(request, error_number); });
      });
}

void ViewFileSystem::StartPrefetch(std::vector<FilePrefetchPolicy::Batch> batches) {
  for (FilePrefetchPolicy::Batch& batch : batches) {
    fetch_pool_.SubmitPrefetch(
        [this, batch = std::move(batch)] { client_.PrefetchResults(batch); });
  }
}

void ViewFileSystem::StartPrefetch(const std::vector<BlockName>& blocks) {
  for (size_t index = 0; index < blocks.size(); index += kPredictedBatchSize) {
    const auto batch = absl::MakeSpan(blocks).subspan(index, kPredictedBatchSize);
    fetch_pool_.SubmitPrefetch([this, batch = std::vector(batch.begin(), batch.end())] {
      PrefetchBlocks(client_, batch);
    });
  }
}

fuse_entry_param ViewFileSystem::RegisterNode(FileNode node) {
  fuse_entry_param entry{.attr_timeout = kCacheSeconds, .entry_timeout = kCacheSeconds};
  if (node.attributes == nullptr) return entry;
  entry.attr = ToFileStatus(*node.attributes);
  const auto [position, is_new] = node_ids_.try_emplace(node.attributes, nodes_.size() + 1);
  if (is_new) nodes_.push_back(std::move(node));
  entry.ino = position->second;
  return entry;
}

// overlayfs looks up each name that it lists in a directory with an upper layer, only for its inode
// number. This entry expires at once, so any other use of the name repeats the lookup, and fails.
void ViewFileSystem::SendPlaceholderEntry(fuse_req_t request) {
  if (!placeholder_attributes_.has_changed()) {
    placeholder_attributes_.set_mode(S_IFREG);
    placeholder_attributes_.set_link_count(1);
    placeholder_attributes_.set_view_inode(UINT32_MAX);
    placeholder_attributes_.set_has_changed(true);
  }
  fuse_entry_param entry = RegisterNode({"a listed file", &placeholder_attributes_});
  entry.entry_timeout = 0;
  fuse_reply_entry(request, &entry);
}

void ViewFileSystem::HandleLookup(fuse_req_t request, const FileNode& directory, const char* name) {
  RunOperation(request,
               [=, this, &directory, tid = fuse_req_ctx(request)->pid,
                name = std::string(name)](const Fetcher& fetcher) -> absl::StatusOr<Reply> {
                 absl::StatusOr<FileNode> result = LookUpName(fetcher, directory, name);
                 if (absl::IsDataLoss(result.status()) && IsThreadListingDirectory(tid)) {
                   return [=, this] { SendPlaceholderEntry(request); };
                 }
                 FF_ASSIGN_OR_RETURN(const FileNode node, std::move(result));
                 if (node.error_number != 0 && node.error_number != ENOENT) {
                   return [=] { fuse_reply_err(request, node.error_number); };
                 }
                 return [=, this] {
                   const fuse_entry_param entry = RegisterNode(node);
                   fuse_reply_entry(request, &entry);
                 };
               });
}

void ViewFileSystem::HandleGetattr(fuse_req_t request, const FileNode& node,
                                   fuse_file_info* /*file*/) {
  const struct stat status = ToFileStatus(*node.attributes);
  fuse_reply_attr(request, &status, kCacheSeconds);
}

void ViewFileSystem::HandleReadlink(fuse_req_t request, const FileNode& link) {
  RunOperation(request, [=, &link](const Fetcher& /*fetcher*/) -> absl::StatusOr<Reply> {
    if (link.attributes->has_changed()) return MakeChangedFileError(link.path);
    return [=, &link] { fuse_reply_readlink(request, link.attributes->link_target().c_str()); };
  });
}

// A file that has been emptied would get no read.
void ViewFileSystem::HandleOpen(fuse_req_t request, const FileNode& node, fuse_file_info* file) {
  // Before it replaces a file, overlayfs opens it for FS_IOC_GETFLAGS, and only then without
  // O_LARGEFILE.
  const bool needs_contents = file->flags != 0;
  RunOperation(request, [=, &node](const Fetcher& /*fetcher*/) -> absl::StatusOr<Reply> {
    if (needs_contents && node.attributes->has_changed()) return MakeChangedFileError(node.path);
    if (needs_contents && !node.attributes->is_readable()) {
      return [=] { fuse_reply_err(request, EACCES); };
    }
    return [=] {
      const fuse_file_info opened_file{.keep_cache = 1, .noflush = 1};
      fuse_reply_open(request, &opened_file);
    };
  });
}

void ViewFileSystem::HandleRead(fuse_req_t request, const FileNode& node, size_t size, off_t offset,
                                fuse_file_info* /*file*/) {
  const uint64_t end = std::min(offset + size, node.GetSize());
  RunOperation(request, [=, &node](const Fetcher& fetcher) -> absl::StatusOr<Reply> {
    std::string bytes;
    for (uint64_t position = offset; position < end; position = offset + bytes.size()) {
      absl::StatusOr<FileClient::Result> result = fetcher.ReadBytes(node, position, end - position);
      // Python then compiles the source.
      if (absl::IsDataLoss(result.status()) && IsPythonCache(node.path)) {
        return [=] { fuse_reply_err(request, ESTALE); };
      }
      FF_ASSIGN_OR_RETURN(FileClient::Result part, std::move(result));
      if (const int error_number = part.answer->error_number(); error_number != 0) {
        return [=] { fuse_reply_err(request, error_number); };
      }
      if (part.data.empty()) return MakeChangedFileError(node.path);
      bytes = bytes.empty() ? std::move(part.data) : std::move(bytes) + part.data;
    }
    return [=, bytes = std::move(bytes)] { fuse_reply_buf(request, bytes.data(), bytes.size()); };
  });
  const uint64_t block_index = offset / kFileBlockBytes;
  if (node.GetSize() <= kMaxPredictedFileBytes) {
    StartPrefetch(read_predictor_.RecordRead({node.path, block_index}));
    if (read_predictor_.IsMatching()) return;
  }
  StartPrefetch(prefetch_policy_.RecordRead(node, block_index));
  if (offset == 0) StartPrefetch(prefetch_policy_.SelectSubpackages(node));
}

void ViewFileSystem::HandleReaddir(fuse_req_t request, const FileNode& directory, size_t size,
                                   off_t offset, fuse_file_info* /*file*/) {
  RunOperation(request, [=, this, &directory](const Fetcher& fetcher) -> absl::StatusOr<Reply> {
    FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const listing, ListEntries(fetcher, directory));
    if (listing->error_number() != 0)
      return [=] { fuse_reply_err(request, listing->error_number()); };
    return [=, this, &directory] {
      SendEntries(request, directory, *listing, size, offset);
      if (!read_predictor_.IsMatching()) StartPrefetch(prefetch_policy_.RecordListing(*listing));
    };
  });
}

const std::vector<int>& ViewFileSystem::GetListingOrder(const proto::FileAnswer& listing) {
  const auto [entry, is_new] = listing_orders_.try_emplace(&listing, listing.entries_size());
  std::vector<int>& order = entry->second;
  if (!is_new) return order;
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {},
                           [&](int index) { return listing.entries(index).listing_index(); });
  return order;
}

void ViewFileSystem::SendEntries(fuse_req_t request, const FileNode& directory,
                                 const proto::FileAnswer& listing, size_t size, off_t offset) {
  std::string buffer(size, '\0');
  size_t used_bytes = 0;
  const std::vector<int>& order = GetListingOrder(listing);
  for (; offset < kDotEntryCount + listing.entries_size(); ++offset) {
    const char* name = offset == 0 ? "." : "..";
    fuse_entry_param parameters{
        .attr = {.st_ino = directory.attributes->view_inode(), .st_mode = S_IFDIR}};
    if (offset >= kDotEntryCount) {
      const auto& entry = listing.entries(order[offset - kDotEntryCount]);
      name = entry.name().c_str();
      parameters.attr = {.st_ino = entry.inode(), .st_mode = DTTOIF(entry.type())};
      if (entry.has_attributes() && listing.query().kind() == proto::FileQuery::INDEX) {
        parameters = RegisterNode({JoinPath(directory.path, entry.name()), &entry.attributes()});
      }
    }
    const size_t entry_bytes = fuse_add_direntry_plus(
        request, buffer.data() + used_bytes, size - used_bytes, name, &parameters, offset + 1);
    if (entry_bytes > size - used_bytes) break;
    used_bytes += entry_bytes;
  }
  fuse_reply_buf(request, buffer.data(), used_bytes);
}

void ViewFileSystem::HandleGetxattr(fuse_req_t request, const FileNode& node, const char* name,
                                    size_t size) {
  if (!node.attributes->has_deferred_acl() || std::string_view(name) != kAccessAclName) {
    return SendExtendedAttribute(request, *node.attributes, name, size);
  }
  RunOperation(request, [=, &node](const Fetcher& fetcher) -> absl::StatusOr<Reply> {
    FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const index,
                        fetcher(MakeQuery(proto::FileQuery::INDEX, node)));
    return [=] { SendExtendedAttribute(request, index->attributes(), kAccessAclName, size); };
  });
}

void ViewFileSystem::HandleListxattr(fuse_req_t request, const FileNode& node, size_t size) {
  std::string names;
  for (const auto& attribute : node.attributes->extended_attributes()) {
    names.append(attribute.name()).push_back('\0');
  }
  SendAttributeValue(request, names, size);
}

}  // namespace flockfork
