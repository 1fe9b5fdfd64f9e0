// Workloads on a synthetic index. Each page that a clone touches is compared byte for byte.
#include <algorithm>
#include <bit>
#include <thread>

#include "base/time.h"
#include "workload.h"

namespace flockfork::bench {
namespace {

constexpr uint64_t kLeaderPageCount = 1000;
constexpr uint64_t kSparsePagesPerTouchedPage = 1000;
constexpr uint64_t kIdleProbeCount = 100;
constexpr uint64_t kLoadedProbeCount = 300;
constexpr Duration kProbeInterval = 2ms;

// A seeded permutation of [0, size) that takes no memory and no time to set up.
class Permutation {
 public:
  Permutation(uint64_t size, uint64_t seed)
      : size_(size),
        bit_count_(std::bit_width(size)),
        key_(align::SeededRandom(seed).GenerateBits()) {}

  // Each round is a bijection on bit_count_ bits; values beyond the range go through it again.
  uint64_t operator[](uint64_t value) const {
    const uint64_t mask = (uint64_t{1} << bit_count_) - 1;
    do {
      for (int round = 0; round < 3; ++round) {
        value = ((value + (key_ >> (16 * round))) * 0x9e3779b97f4a7c15) & mask;
        value ^= value >> (bit_count_ / 2 + 1);
      }
    } while (value >= size_);
    return value;
  }

 private:
  uint64_t size_;
  uint64_t bit_count_;
  uint64_t key_;
};

// Clone 1 releases the other clones, which wait here until it does.
void SynchronizeWithLeader(ff_cluster* cluster) {
  if (ff_get_member_id(cluster) != 1) {
    CheckCall(ff_receive_message(cluster, nullptr, nullptr, 0, /*timeout_ms=*/-1));
    return;
  }
  for (int clone_id = 2; clone_id <= ff_get_clone_ids(cluster, nullptr, 0); ++clone_id) {
    CheckCall(ff_send_message(cluster, clone_id, nullptr, 0));
  }
}

class ScanWorkload : public Workload {
 public:
  explicit ScanWorkload(const WorkloadOptions& options)
      : options_(options),
        pattern_(options.seed, options.is_compressible),
        pages_(AllocatePages(options.index_bytes / kPageSize)),
        scratch_(AllocatePages(options.scratch_bytes / kPageSize)) {
    for (PageIndex index = 0; index < pages_.size(); ++index)
      pattern_.FillPage(pages_[index], index);
    FillScratch(/*version=*/0);
  }

  uint64_t GetIndexBytes() const override { return pages_.size_bytes(); }

  std::vector<PageSpan> GetIndexBlocks() const override {
    std::vector<PageSpan> blocks;
    for (size_t index = 0; index < pages_.size(); index += kPagesPerHugePage) {
      blocks.push_back(pages_.subspan(index, std::min(kPagesPerHugePage, pages_.size() - index)));
    }
    return blocks;
  }

  bool DoesSliceTouchWholeIndex() const override {
    return options_.name == "random" || options_.name == "same-order" ||
           options_.name == "sequential" || options_.name == "touch";
  }

  void PrepareFork(int fork_index) override {
    if (fork_index > 0 && options_.rewrite_percent > 0) RewritePages(fork_index);
    if (options_.use_hints) CheckCall(ff_mark_scratch(scratch_.data(), scratch_.size_bytes()));
  }

  Json RunSlice(ff_cluster* cluster) override {
    const int clone_id = ff_get_member_id(cluster);
    const std::string& name = options_.name;
    FillScratch(/*version=*/clone_id);
    Json measurements = Json::object();
    if (name == "random") {
      ScanRandomly(pages_.size(), /*order_seed=*/clone_id);
    } else if (name == "same-order") {
      ScanRandomly(pages_.size(), /*order_seed=*/0);
    } else if (name == "sequential") {
      for (PageIndex index = 0; index < pages_.size(); ++index) VerifyPage(index);
    } else if (name == "touch") {
      for (const Page& page : pages_) (void)*reinterpret_cast<const volatile char*>(&page);
    } else if (name == "half") {
      ScanRandomly(pages_.size() / 2, /*order_seed=*/clone_id);
    } else if (name == "sparse") {
      ReadSparsely(cluster);
    } else if (name == "leader") {
      FollowLeader(cluster, measurements);
    } else if (name == "fault-probe") {
      ProbeFaultLatency(cluster, measurements);
    } else if (name != "none") {
      ExitWithError("unknown workload " + name);
    }
    return measurements;
  }

  Json DescribeIndex() const override {
    if (options_.name == "touch") ScanRandomly(pages_.size(), /*order_seed=*/0);
    return {{"second_half_resident_bytes",
             CountResidentPages(pages_.subspan(pages_.size() / 2)) * kPageSize}};
  }

  void VerifyReports(const Json& /*reports*/) const override {}  // The clones compare the bytes.

 private:
  void FillScratch(uint64_t version) {
    for (PageIndex index = 0; index < scratch_.size(); ++index) {
      pattern_.FillPage(scratch_[index], pages_.size() + index, version);
    }
  }

  void RewritePages(int fork_index) {
    versions_.resize(pages_.size());
    const Permutation order(pages_.size(), ~options_.seed + fork_index);
    const auto page_count =
        static_cast<uint64_t>(static_cast<double>(pages_.size()) * options_.rewrite_percent / 100);
    for (uint64_t step = 0; step < page_count; ++step) {
      const PageIndex index = order[step];
      pattern_.FillPage(pages_[index], index, ++versions_[index]);
    }
  }

  void VerifyPage(PageIndex index) const {
    if (!pattern_.IsPageCorrect(pages_[index], index, versions_.empty() ? 0 : versions_[index])) {
      ExitWithError(absl::StrCat("page ", index, " differs from the parent's"));
    }
  }

  // Verifies the pages order[0] to order[page_count - 1].
  void VerifyPages(const Permutation& order, uint64_t page_count) const {
    for (uint64_t step = 0; step < page_count; ++step) VerifyPage(order[step]);
  }

  void ScanRandomly(uint64_t page_count, uint64_t order_seed) const {
    VerifyPages(Permutation(page_count, order_seed), page_count);
  }

  // The clones read disjoint parts of one random sample.
  void ReadSparsely(ff_cluster* cluster) const {
    const Permutation order(pages_.size(), options_.seed);
    for (uint64_t step = ff_get_member_id(cluster) - 1;
         step < pages_.size() / kSparsePagesPerTouchedPage;
         step += ff_get_clone_ids(cluster, nullptr, 0)) {
      VerifyPage(order[step]);
    }
  }

  // Clone 1 reads a random sample. The others then count the pages of it that they lack.
  void FollowLeader(ff_cluster* cluster, Json& measurements) const {
    const Permutation order(pages_.size(), options_.seed);
    const uint64_t page_count = std::min(kLeaderPageCount, pages_.size());
    if (ff_get_member_id(cluster) == 1) VerifyPages(order, page_count);
    SynchronizeWithLeader(cluster);
    uint64_t missing_count = 0;
    for (uint64_t step = 0; step < page_count; ++step) {
      missing_count += 1 - CountResidentPages(pages_.subspan(order[step], 1));
    }
    measurements["missing_page_count"] = missing_count;
    VerifyPages(order, page_count);
  }

  // Clone 1 times faults in the last tenth of the index: on an idle link, and then while every
  // clone prefetches the rest.
  void ProbeFaultLatency(ff_cluster* cluster, Json& measurements) const {
    const bool is_leader = ff_get_member_id(cluster) == 1;
    const uint64_t bulk_page_count = pages_.size() / 10 * 9;
    const Permutation order(pages_.size() - bulk_page_count, options_.seed);
    uint64_t step = 0;
    const auto time_faults = [&](uint64_t fault_count) {
      std::vector<double> latencies_ms;
      while (latencies_ms.size() < fault_count && step < pages_.size() - bulk_page_count) {
        const PageIndex index = bulk_page_count + order[step++];
        if (CountResidentPages(pages_.subspan(index, 1)) == 1) continue;
        latencies_ms.push_back(1000 * MeasureSeconds([&] { VerifyPage(index); }));
        std::this_thread::sleep_for(kProbeInterval);
      }
      return latencies_ms;
    };
    if (is_leader) measurements["idle_fault_ms"] = time_faults(kIdleProbeCount);
    SynchronizeWithLeader(cluster);
    CheckCall(ff_prefetch_memory(pages_.data(), bulk_page_count * kPageSize));
    if (is_leader) measurements["loaded_fault_ms"] = time_faults(kLoadedProbeCount);
    ScanRandomly(bulk_page_count, ff_get_member_id(cluster));
  }

  WorkloadOptions options_;
  PagePattern pattern_;
  PageSpan pages_;
  PageSpan scratch_;
  std::vector<uint16_t> versions_;  // Empty until a page is rewritten.
};

}  // namespace

std::unique_ptr<Workload> CreateScanWorkload(const WorkloadOptions& options) {
  return std::make_unique<ScanWorkload>(options);
}

}  // namespace flockfork::bench
