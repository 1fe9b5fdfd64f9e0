#pragma once

#include <memory>
#include <string>
#include <vector>

#include "guest_support.h"
#include "process_memory.h"

namespace flockfork::bench {

// bench/README.md describes each field under the flag of the same name.
struct WorkloadOptions {
  std::string name;
  uint64_t seed = 1;
  uint64_t index_bytes = 0;
  uint64_t scratch_bytes = 0;
  bool is_compressible = false;
  bool use_hints = true;
  double rewrite_percent = 0;
  std::string reference_path;
  uint64_t slice_read_count = 0;
  int thread_count = 1;
};

// An index that the parent holds, and the slice of work that each clone does on it. A method that
// finds a wrong byte ends the process.
class Workload {
 public:
  virtual ~Workload() = default;

  virtual uint64_t GetIndexBytes() const = 0;
  // The memory of the index, in blocks of at most 2 MiB.
  virtual std::vector<PageSpan> GetIndexBlocks() const = 0;
  // Fork overhead is defined only for such a slice.
  virtual bool DoesSliceTouchWholeIndex() const = 0;

  // Parent: runs before each fork, with `fork_index` counting from 0.
  virtual void PrepareFork(int fork_index) = 0;
  // Clone: returns an object with the slice's own measurements.
  virtual Json RunSlice(ff_cluster* cluster) = 0;
  // Clone: runs after all timing, and returns what VerifyReports needs.
  virtual Json DescribeIndex() const = 0;
  // Parent: checks the clones' reports.
  virtual void VerifyReports(const Json& reports) const = 0;
};

std::unique_ptr<Workload> CreateScanWorkload(const WorkloadOptions& options);
std::unique_ptr<Workload> CreateAlignWorkload(const WorkloadOptions& options);

}  // namespace flockfork::bench
