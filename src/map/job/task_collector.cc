#include "map/job/task_collector.h"

#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <future>

#include "base/machine.h"
#include "base/parallel.h"

namespace flockfork {
namespace {

// One thread receives and one writes, while the others decompress more than a pipe accepts.
constexpr uint32_t kMaxThreadCount = 6;

struct CollectedTask {
  size_t index = 0;
  ReceivedTask received;
  TaskOutput output;
};

// Decompresses outputs on several threads. Each thread writes its text once the previous task's is
// written.
class TaskCollector {
 public:
  TaskCollector(OrderedTasks& tasks, JobState& state, const TaskMerger& merge,
                const TaskFileConsumer& consume_file)
      : tasks_(tasks), state_(state), merge_(merge), consume_file_(consume_file) {}

  // The work of one thread. Returns after the last task, or with an error of any thread.
  absl::Status CollectOutputs(const BufferAllocator& allocate_buffer) {
    CollectedTask task;
    while (true) {
      absl::ReleasableMutexLock lock(&mutex_);
      if (has_more_tasks_.value_or(false)) has_more_tasks_ = ReceiveOutput(task);
      if (!has_more_tasks_.value_or(false)) return has_more_tasks_.status();
      std::promise<absl::Status> write;
      std::future<absl::Status> previous_write = std::exchange(last_write_, write.get_future());
      lock.Release();

      const absl::Status status = WriteOutput(task, allocate_buffer, std::move(previous_write));
      write.set_value(status);
      FF_RETURN_IF_ERROR(status);
    }
  }

 private:
  absl::StatusOr<bool> ReceiveOutput(CollectedTask& task) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    task.index = receive_count_++;
    const auto is_end = [index = task.index](const JobProgress& progress) {
      return index > 0 && progress.tasks.at(index - 1).is_last;
    };
    if (state_.ReadValue(is_end)) return false;
    FF_ASSIGN_OR_RETURN(task.received, tasks_.ReceiveTask());
    if (task.received.failure.ok()) {
      FF_ASSIGN_OR_RETURN(task.output, ParseTaskOutput(task.received.output));
      return true;
    }
    const std::string records = state_.ReadValue([&](const JobProgress& progress) {
      return DescribeRecords(progress.tasks.at(task.index).lane_ranges);
    });
    return AddContext(task.received.failure, "the task for " + records + " failed");
  }

  absl::Status WriteOutput(const CollectedTask& task, const BufferAllocator& allocate_buffer,
                           std::future<absl::Status> previous_write) {
    for (const auto* files : {&task.output.files, &task.output.temporary_files}) {
      for (const TaskFile& file : *files) {
        FF_RETURN_IF_ERROR(consume_file_(task.index, file));
      }
    }
    const size_t text_bytes = task.output.text_bytes;
    std::unique_ptr<char[]> large_buffer;
    if (text_bytes > OutputFile::kMaxBufferBytes) {
      previous_write.wait();  // So that only one such buffer exists.
      large_buffer = std::make_unique_for_overwrite<char[]>(text_bytes);
    }
    char* const text = large_buffer != nullptr
                           ? large_buffer.get()
                           : reinterpret_cast<char*>(allocate_buffer(text_bytes).data());
    FF_RETURN_IF_ERROR(DecompressText(task.output, {text, text_bytes}));
    FF_RETURN_IF_ERROR(previous_write.get());
    FF_RETURN_IF_ERROR(merge_(task.output, {text, text_bytes}));
    state_.UpdateValue([&task](JobProgress& progress) {
      TaskRecord& record = progress.tasks.at(progress.written_task_count++);
      record.output_bytes = task.output.text_bytes;
      record.run = task.received.run;
      record.usage = task.output.usage;
      progress.side_effects.removals.insert(task.output.removals.begin(),
                                            task.output.removals.end());
      progress.side_effects.log_file_paths.insert(task.output.log_file_paths.begin(),
                                                  task.output.log_file_paths.end());
    });
    return absl::OkStatus();
  }

  OrderedTasks& tasks_;
  JobState& state_;
  const TaskMerger& merge_;
  const TaskFileConsumer& consume_file_;
  absl::Mutex mutex_;
  absl::StatusOr<bool> has_more_tasks_ ABSL_GUARDED_BY(mutex_) = true;
  size_t receive_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Of the task that was received last.
  std::future<absl::Status> last_write_ ABSL_GUARDED_BY(mutex_) = std::async(std::launch::deferred,
                                                                             absl::OkStatus);
};

}  // namespace

void CollectTaskOutputs(JobQueue& queue, OrderedTasks& tasks, JobState& state,
                        const TaskMerger& merge, OutputFile& output,
                        const TaskFileConsumer& consume_file) {
  std::vector<BufferAllocator> allocators(std::min(GetUsableCoreCount() + 1, kMaxThreadCount));
  std::ranges::generate(allocators, std::bind_front(&OutputFile::CreateBufferAllocator, &output));
  TaskCollector collector(tasks, state, merge, consume_file);
  RunInParallel(allocators.size(), allocators.size(),
                [&](size_t index) { queue.FailJob(collector.CollectOutputs(allocators[index])); });
}

}  // namespace flockfork
