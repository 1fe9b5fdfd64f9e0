// The interface between OutputController and a job's tasks and destination.
//
// The *outputs* of a job are numbered from 0: first those of its alignment tasks, and then, in a
// sorted job, those of its ranges.
//
// No method blocks or runs a callback, and callbacks run one at a time. An operation that can never
// succeed fails the job by itself, and stays unfinished.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "proto/map_output.pb.h"

namespace flockfork {

using SharedSummary = std::shared_ptr<const proto::TaskSummary>;
using SummaryCallback = std::function<void(SharedSummary)>;

// An output in the memory of the controller's process.
struct LoadedOutput {
  size_t index = 0;
  SharedSummary summary;  // Or that of the failure to load it.
  std::string details;
  std::shared_ptr<const std::string> header;
  bool has_bytes = false;
  std::string_view bytes;
  std::shared_ptr<const void> owner_of_bytes;
};

class OutputIo {
 public:
  virtual ~OutputIo() = default;

  // These two apply to later operations.
  virtual void SetReadPolicy(const proto::ReadPolicy& policy) = 0;
  virtual void ExcludeWorker(uint64_t worker_id) = 0;

  virtual void RunAlignTask(size_t task_index, bool is_repeat, SummaryCallback on_finish) = 0;
  virtual void RunPartitionTask(proto::PartitionRequest request, SummaryCallback on_finish) = 0;
  // Requests with an equal `content_key` merge the same records, even from other runs.
  virtual void RunMergeTask(proto::MergeRequest request, const std::string& content_key,
                            SummaryCallback on_finish) = 0;
  // Runs a write task, or with `is_local`, the same operation in this process.
  virtual void WritePart(proto::WriteRequest request, bool is_local, SummaryCallback on_finish) = 0;

  // Fills `output`, which has its `index`, `summary` and `has_bytes`.
  virtual void LoadOutput(LoadedOutput output, std::function<void(LoadedOutput)> on_finish) = 0;

  // Loads the details of an appended alignment task, and passes its files on again. A pass over all
  // tasks starts with index 0, and replaces their earlier files. `on_finish` gets any failure.
  virtual void ReloadTaskFiles(size_t task_index, SharedSummary summary,
                               SummaryCallback on_finish) = 0;

  // At most one of the next three operations is in progress.

  // Takes the outputs in their order. Gives the bytes that precede those of `output`, such as the
  // header. With output.has_bytes, it writes both instead.
  virtual void AppendOutput(LoadedOutput output, std::function<void(std::string)> on_finish) = 0;
  // Makes this process continue the output after the parts of `receipts`, starting with `tail`.
  virtual void AppendTail(std::vector<proto::PartReceipt> receipts, proto::WriteRequest tail,
                          SummaryCallback on_finish) = 0;
  // Discards all written bytes, because a repeated task has changed output `index`, or because the
  // upload is lost. AppendOutput then continues with the first range, or in a job without ranges,
  // with the first output.
  virtual void RestartOutput(size_t index, std::function<void()> on_finish) = 0;

  virtual void RemoveFile(const proto::JobFileName& name) = 0;
  // The task is unlikely to run again, and can then decode its input from the start of the lane.
  virtual void ReleaseSpooledInput(size_t task_index) = 0;
  // The task will not run again.
  virtual void ReleaseInput(size_t task_index) = 0;
};

}  // namespace flockfork
