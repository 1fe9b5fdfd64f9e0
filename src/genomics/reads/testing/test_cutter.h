// Cuts files in tests.
#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "base/test_support.h"
#include "genomics/lanes/stored_lane.h"
#include "genomics/reads/scan_task.h"
#include "genomics/reads/task_cutter.h"
#include "job_files/local_job_file_pool.h"

namespace flockfork {

struct CutInput {
  std::vector<std::string> texts;  // Of each input, over all tasks.
  std::vector<uint64_t> record_counts;
  std::vector<InputTask> tasks;
  size_t payload_bytes = 0;
};

// The controller runs on the host "submitter", and the pool's scans on the host "worker".
class CutterTest : public testing::Test {
 protected:
  static std::unique_ptr<LaneFile> OpenLane(const proto::Location& location, uint32_t /*bam_mates*/,
                                            const StorageAccess& access) {
    return OpenStoredLane(location, [access] { return access; });
  }

  std::string CreateFile(std::string_view bytes) {
    std::string path = directory_.GetPath() / absl::StrCat("lane", file_count_++);
    std::ofstream(path) << bytes;
    return path;
  }

  absl::StatusOr<std::unique_ptr<TaskCutter>> OpenCutter(const std::vector<std::string>& inputs,
                                                         const CutOptions& options = {}) {
    FF_ASSIGN_OR_RETURN(std::vector<LaneFiles> lanes, OpenInputLanes(inputs, storage_));
    auto cutter = TaskCutter::Create(std::move(lanes), storage_, OpenLane, options);
    const auto submit_scan = [this](const proto::ScanRequest& request, const auto& on_finish) {
      ++(request.traces_window() ? trace_count_
                                 : (request.has_context() ? exact_scan_count_ : guess_count_));
      const JobFileClient client(hosts_.GetSocketPath("worker"), token_);
      absl::StatusOr<proto::ScanResult> result =
          RunScanTask(request, {.job_files = client}, OpenLane);
      if (result.ok()) message_bytes_ += request.ByteSizeLong() + result->ByteSizeLong();
      on_finish(std::move(result));
    };
    cutter->SetScanPool({submit_scan, /*host_count=*/8});
    return cutter;
  }

  absl::StatusOr<CutInput> CutAllTasks(const std::vector<std::string>& inputs,
                                       const CutOptions& options = {}) {
    FF_ASSIGN_OR_RETURN(const auto cutter, OpenCutter(inputs, options));
    CutInput result{.texts = std::vector<std::string>(inputs.size())};
    uint64_t record_count = 0;
    do {
      FF_ASSIGN_OR_RETURN(InputTask task, cutter->CutTask({}));
      for (size_t index = 0; index < inputs.size(); ++index) {
        FF_ASSIGN_OR_RETURN(const std::string text, cutter->ReadText(task, index));
        result.texts[index] += text;
      }
      EXPECT_EQ(task.first_record_index, record_count);
      record_count += task.record_count;
      result.payload_bytes += task.payload.CountBytes();
      result.record_counts.push_back(task.record_count);
      result.tasks.push_back(std::move(task));
    } while (!result.tasks.back().is_last);
    return result;
  }

  TemporaryDirectory directory_;
  size_t file_count_ = 0;
  LocalJobFilePool hosts_{directory_.GetPath(), {"submitter", "worker"}};
  const std::string token_ = JobFileClient::GenerateToken();
  JobStorage storage_{DataPath::kDirect, std::make_shared<CredentialSource>(),
                      JobFileClient(hosts_.GetSocketPath("submitter"), token_)};
  // Of the pool's scans.
  std::atomic<size_t> trace_count_ = 0;
  std::atomic<size_t> guess_count_ = 0;
  std::atomic<size_t> exact_scan_count_ = 0;
  std::atomic<size_t> message_bytes_ = 0;
};

}  // namespace flockfork
