// The served files of stored images. The image file has those that every clone needs, and a second
// part of the image has those that clones have read since.
#pragma once

#include "base/step_thread.h"
#include "cluster/cluster_context.h"
#include "cluster/launch/captured_image.h"
#include "files/source/stored_files.h"
#include "proto/stored_image.pb.h"

namespace flockfork {

// Returns a serialized proto::ImageFiles. Refuses an image whose mounts end with its process.
// It has the names in each of `data_directories`, and below those without a trailing slash.
absl::StatusOr<std::string> CaptureImageFiles(const ClusterContext& context,
                                              const CapturedImage& image,
                                              const std::vector<std::string>& data_directories);

// Asks the parent's host for what the image lacks, and adds that to the image. Thread-safe.
class ImageFiles final : public FileOrigin {
 public:
  ImageFiles(const ClusterContext& context, std::string image_id, const proto::ImageFiles& files);
  ~ImageFiles() override { stop_source_.request_stop(); }

  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) override;

  // Takes over what other hosts have added to the image. After a failure, each query that the
  // loaded files do not answer repeats it.
  absl::Status LoadAddedFiles(const proto::StoredImageRecord& record);
  // Adds the files of `version`, which the image's record does not list, to the listed ones.
  absl::Status MergeVersion(const proto::ResultRecord& version);

 private:
  absl::Status LoadVersion(const proto::ResultRecord& version);
  absl::StatusOr<proto::FileResult> AskOriginHost(const proto::FileQuery& query) const;
  void ReloadAddedFiles();
  TimePoint PublishWaitReason();
  TimePoint StoreIfChanged();
  absl::Status StoreAddedFiles(uint64_t merged_version_bytes);

  const ClusterContext& context_;
  const std::string image_id_;
  const std::string origin_host_name_;
  const std::string origin_address_;
  const std::string origin_id_;
  const proto::FileReaderSetup setup_;
  StoredFiles files_;
  std::stop_source stop_source_;
  std::atomic<bool> has_unstored_files_ = false;
  // The listed added files are unavailable, so the parent's host could give other bytes than
  // theirs.
  std::atomic<bool> has_unloaded_files_ = false;
  TimePoint next_store_time_;  // Used only by thread_.
  absl::Mutex reload_mutex_;
  TimePoint next_reload_time_ ABSL_GUARDED_BY(reload_mutex_);
  absl::Mutex mutex_;
  std::string loaded_digest_ ABSL_GUARDED_BY(mutex_);
  std::string last_failed_path_ ABSL_GUARDED_BY(mutex_);
  std::string wait_reason_ ABSL_GUARDED_BY(mutex_);
  TimePoint wait_end_time_ ABSL_GUARDED_BY(mutex_);
  std::string published_wait_reason_ ABSL_GUARDED_BY(mutex_);
  StepThread thread_{"ff-image-files",
                     [this] { return std::min(PublishWaitReason(), StoreIfChanged()); }};
};

}  // namespace flockfork
