#include "images/opened_image.h"

#include <absl/strings/escaping.h>

#include "base/status.h"
#include "images/description_migration.h"
#include "images/image_files.h"
#include "paging/pager.h"
#include "paging/stored/image_file_pages.h"
#include "protocol/image_interface.h"
#include "results/replica_file.h"
#include "results/replica_placement.h"
#include "results/result_service.h"
#include "store/fork_store.h"
#include "store/image_catalog.h"

namespace flockfork {
namespace {

constexpr size_t kMaxOpenedImageCount = 8;  // Each can retain 32 MiB of blocks.

// Reads an image file from its replicas, which repairs and drains can move. Thread-safe.
class ReplicatedFile {
 public:
  ReplicatedFile(const ClusterContext& context, const proto::StoredImageRecord& record)
      : context_(context), image_id_(record.image_id()), file_(record.parts(0)) {}

  absl::StatusOr<size_t> ReadBytes(uint64_t offset, std::span<std::byte> destination) {
    const auto read_replicas = [&] {
      return context_.results.ReadResult(image_id_, /*clone_id=*/0, GetFile(), offset, destination);
    };
    absl::StatusOr<size_t> size_bytes = read_replicas();
    if (!size_bytes.ok() && UpdateReplicaHosts()) size_bytes = read_replicas();
    if (!absl::IsDataLoss(size_bytes.status())) return size_bytes;
    return AddContext(size_bytes.status(),
                      "the stored image is lost; run `flockfork serve --detach --replace`");
  }

  // Reads whole chunks of this host's replica, and leaves their verification to the caller.
  absl::StatusOr<size_t> ReadLocalChunks(uint64_t offset, std::span<std::byte> destination) const {
    proto::ResultRecord file = GetFile();
    if (!HasReplicaOn(file, context_.this_host.name())) return absl::NotFoundError("no replica");
    return DecodeReplicaChunks(context_.data_directory,
                               MakeResultReference(image_id_, /*clone_id=*/0, std::move(file)),
                               offset, destination);
  }

 private:
  proto::ResultRecord GetFile() const {
    const absl::MutexLock lock(&mutex_);
    return file_;
  }

  bool UpdateReplicaHosts() {
    const auto entry =
        ImageCatalog(context_.forks.GetEtcdClient()).ReadEntry(image_id_, GetStoreDeadline());
    if (!entry.ok() || entry->record.parts().empty()) return false;
    const absl::MutexLock lock(&mutex_);
    file_ = entry->record.parts(0);
    return true;
  }

  const ClusterContext& context_;
  const std::string image_id_;
  mutable absl::Mutex mutex_;
  proto::ResultRecord file_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<OpenedImage> ReadImage(const ClusterContext& context,
                                      const proto::StoredImageRecord& record,
                                      std::shared_ptr<SegmentBudget> budget) {
  if (record.parts().empty()) return MakeImageNotFoundError(record.image_id());
  const auto image = std::make_shared<CapturedImage>();
  image->image_id = absl::HexStringToBytes(record.image_id());
  const auto file = std::make_shared<ReplicatedFile>(context, record);
  FF_ASSIGN_OR_RETURN(
      const auto reader,
      ImageFileReader::Open(std::bind_front(&ReplicatedFile::ReadBytes, file), image->image_id,
                            std::bind_front(&ReplicatedFile::ReadLocalChunks, file)));
  proto::StoredImageData data;
  proto::ImageFiles startup_files;
  const auto descriptor = std::make_shared<proto::Descriptor>();
  if (!data.ParseFromString(reader->GetHeader().launch_data()) ||
      !startup_files.ParseFromString(data.stored_files()) ||
      !descriptor->ParseFromString(data.serialized_descriptor())) {
    return absl::DataLossError("the header of image " + record.image_id() + " is malformed");
  }
  if (data.interface_version() != kImageInterfaceVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the stored image has interface version %d, but flockforkd on %s runs version %d; run "
        "`flockfork serve --detach --replace`",
        data.interface_version(), context.this_host.name(), kImageInterfaceVersion));
  }
  image->is_stored = true;
  image->summary = {data.process_command(), record.memory_bytes(), record.affinity_key(),
                    descriptor->platform()};
  image->descriptor = descriptor;
  FF_ASSIGN_OR_RETURN(auto pages, ImageFilePages::Create(reader, std::move(budget)));
  const auto files = std::make_shared<ImageFiles>(context, record.image_id(), startup_files);
  image->stored_files = files;
  return OpenedImage{record.image_id(),
                     image,
                     std::move(pages),
                     MigrateProgramDescription(data.program_description(),
                                               startup_files.setup().fork_time_ns(), *descriptor),
                     data.default_clone_hosts(),
                     files};
}

}  // namespace

absl::StatusOr<ForkRequest> OpenedImage::MakeForkRequest(
    const proto::ImageCall::Launch& launch) const {
  ForkRequest request;
  if (launch.guest_protocol_version() != guest_protocol::kVersion ||
      launch.fork_arguments().size() != sizeof request.arguments) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "this command uses guest protocol version %d, but flockforkd uses version %d; install the "
        "same release on all hosts",
        launch.guest_protocol_version(), guest_protocol::kVersion));
  }
  launch.fork_arguments().copy(reinterpret_cast<char*>(&request.arguments),
                               sizeof request.arguments);
  FF_RETURN_IF_ERROR(CompleteForkArguments(request.arguments));
  FF_ASSIGN_OR_RETURN(
      request.clone_host_names,
      ParseCloneHosts(launch.clone_hosts().empty() ? default_clone_hosts : launch.clone_hosts()));
  return request;
}

SharedCapturedImage OpenedImage::AcquireImage() const {
  const auto launched_image = std::make_shared<CapturedImage>(*image);
  launched_image->pages = pages->StartTransfer();
  return launched_image;
}

OpenedImages::OpenedImages(const ClusterContext& context)
    : context_(context), segment_budget_(std::make_shared<SegmentBudget>()) {
  segment_budget_->get_limit_bytes = [&pager = context.pager] { return pager.GetSpareBytes(); };
}

std::shared_ptr<const OpenedImage> OpenedImages::FindImage(const std::string& image_id) {
  const absl::MutexLock lock(&mutex_);
  const auto known = std::ranges::find(images_, image_id, &OpenedImage::image_id);
  if (known == images_.end()) return nullptr;
  images_.splice(images_.begin(), images_, known);
  return images_.front();
}

absl::StatusOr<std::shared_ptr<const OpenedImage>> OpenedImages::OpenImage(
    const proto::StoredImageRecord& record) {
  std::shared_ptr<const OpenedImage> opened = FindImage(record.image_id());
  if (opened == nullptr) {
    FF_ASSIGN_OR_RETURN(OpenedImage image, ReadImage(context_, record, segment_budget_));
    CloseImage(record.image_id());    // A concurrent call can have added it.
    decltype(images_) closed_images;  // See CloseImage.
    const absl::MutexLock lock(&mutex_);
    if (images_.size() == kMaxOpenedImageCount) {
      closed_images.splice(closed_images.end(), images_, std::prev(images_.end()));
    }
    opened = images_.emplace_front(std::make_shared<OpenedImage>(std::move(image)));
  }
  opened->files->LoadAddedFiles(record).IgnoreError();  // The queries that need them wait.
  return opened;
}

std::vector<std::string> OpenedImages::ListImageIds() const {
  std::vector<std::string> image_ids;
  const absl::MutexLock lock(&mutex_);
  for (const auto& image : images_) image_ids.push_back(image->image_id);
  return image_ids;
}

void OpenedImages::CloseImage(const std::string& image_id) {
  // Destroyed without the lock, because that waits for read-ahead from another host.
  decltype(images_) closed_images;
  const absl::MutexLock lock(&mutex_);
  images_.remove_if([&](const auto& image) {
    if (image->image_id == image_id) closed_images.push_back(image);
    return image->image_id == image_id;
  });
}

}  // namespace flockfork
