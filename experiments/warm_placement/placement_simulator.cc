// Runs the queue's policy, host ranking and eviction order on a model of a full pool. See
// journal/warm-placement.md. Usage: placement_simulator [DELAY_FACTOR [lru]]
#include <absl/strings/str_format.h>

#include <numeric>
#include <random>

#include "cluster/queue/queue_policy.h"
#include "paging/cache/use_frequency.h"
#include "process/platform.h"

namespace flockfork {
namespace {

constexpr size_t kHostCount = 250;
constexpr uint32_t kUserCount = 4;
constexpr size_t kImagesPerHost = 2;
constexpr uint64_t kImageBytes = 3'000'000'000;
// In seconds.
constexpr double kStepTime = 0.25;
constexpr double kRunTime = 1200;
constexpr double kLoadTime = 12;
constexpr double kMinWorkPerClone = 3;

struct Workload {
  const char* name;
  size_t indexes_per_user;
  size_t jobs_per_user;  // Unfinished at any time. With 0, jobs arrive at 70% of the capacity.
};

struct Image {
  double loaded_time = 0;
  UseFrequency frequency;
};

struct Job {
  QueueRequest request;
  uint32_t max_clone_count = 0;
  double work = 0;  // The remaining host seconds.
  double submit_time = 0;
};

struct Totals {
  std::array<double, kUserCount> work{};
  double clone_count = 0;
  double cold_clone_count = 0;
  size_t cold_standby_count = 0;
  std::vector<double> job_times;  // Including the ages of unfinished jobs.
};

std::discrete_distribution<int> MakeZipfDistribution(size_t count) {
  return {count, 0.5, static_cast<double>(count) + 0.5, [](double rank) { return 1 / rank; }};
}

class Simulation {
 public:
  Simulation(const Workload& workload, double delay_factor, bool is_lru, uint32_t seed,
             Totals& totals)
      : workload_(workload),
        delay_factor_(delay_factor),
        is_lru_(is_lru),
        generator_(seed),
        totals_(totals) {
    for (size_t index = 0; index < kHostCount; ++index) {
      hosts_[index].mutable_host()->set_name(absl::StrFormat("%04d", index));
      hosts_[index].set_platform(platform_.SerializeAsString());
      hosts_[index].set_memory_bytes(uint64_t{7} << 30);
      hosts_[index].set_core_count(2);
    }
  }

  void RunSteps() {
    while ((now_ += kStepTime) <= kRunTime) {
      SubmitJobs();
      StartClones();
      std::erase_if(jobs_, [this](const auto& entry) { return AdvanceJob(entry.first); });
    }
    for (const auto& [fork_id, job] : jobs_) totals_.job_times.push_back(now_ - job.submit_time);
  }

 private:
  TimePoint GetTime(double clock_rate = 1) const {
    return TimePoint(std::chrono::duration_cast<Duration>(clock_rate * now_ * 1s));
  }

  void SubmitJobs() {
    while (workload_.jobs_per_user == 0 && submitted_work_ < 0.7 * kHostCount * now_) {
      SubmitJob(generator_() % kUserCount);
    }
    for (uint32_t uid = 0; uid < kUserCount; ++uid) {
      while (job_counts_[uid] < workload_.jobs_per_user) SubmitJob(uid);
    }
  }

  void SubmitJob(uint32_t uid) {
    const std::string fork_id = absl::StrFormat("%06d", ++submitted_count_);
    const uint64_t key =
        1 + 10 * uid + MakeZipfDistribution(workload_.indexes_per_user)(generator_);
    Job& job = jobs_[fork_id] = {.request = {fork_id, uid}, .submit_time = now_};
    job.max_clone_count = 4U << generator_() % 5;
    job.work = job.max_clone_count * (1.0 + MakeZipfDistribution(100)(generator_));
    job.request.placement = {
        .platform = platform_,
        .demand = {.core_count = 2, .image_bytes = kImageBytes, .parent_key = key},
        .affinity_key = key};
    forks_[fork_id] = {.owner_uid = uid, .placement = job.request.placement};
    submitted_work_ += job.work;
    ++job_counts_[uid];
  }

  void StartClones() {
    std::vector<WaitingRequest> requests;
    for (auto& [fork_id, job] : jobs_) {
      const auto useful_count = static_cast<size_t>(
          std::clamp<double>(job.work / kMinWorkPerClone, 1, job.max_clone_count));
      const size_t clone_count = forks_[fork_id].host_names.size();
      if (clone_count >= useful_count) continue;
      // A job that has not started does not know its size.
      job.request.max_clone_count =
          clone_count == 0 ? job.max_clone_count : useful_count - clone_count;
      requests.push_back({&job.request});
    }
    for (const auto& [index, grant] :
         policy_.GrantHosts(hosts_, forks_, requests, GetTime(1 / delay_factor_))) {
      ForkOccupancy& fork = forks_[requests[index].request->fork_id];
      for (const proto::HostReference& host : grant.hosts()) {
        fork.host_names.push_back(host.name());
        ++totals_.clone_count;
        totals_.cold_clone_count += OpenImage(host.name(), fork.placement.affinity_key);
      }
      if (!std::exchange(fork.is_committed, true)) StartStandby(fork);
    }
  }

  // The standby gets the image at once and for free, and does not protect it from eviction.
  void StartStandby(const ForkOccupancy& fork) {
    PlacementRequest request = fork.placement;
    request.is_for_standby = true;
    request.last_resort_hosts = {fork.host_names.begin(), fork.host_names.end()};
    const std::string name = RankHosts(hosts_, {}, request).candidates.front().host.name();
    totals_.cold_standby_count += OpenImage(name, request.affinity_key);
    LoadImage(std::stoi(name), request.affinity_key, kLoadTime);
  }

  // Returns whether the image is incomplete.
  bool OpenImage(const std::string& host_name, uint64_t key) {
    const int host_index = std::stoi(host_name);
    std::map<uint64_t, Image>& images = images_[host_index];
    if (!images.contains(key) && images.size() >= kImagesPerHost) {
      images.erase(std::ranges::min_element(images, {}, [&](const auto& entry) {
        return std::pair(entry.first == running_keys_[host_index], entry.second.frequency);
      }));
      PublishImages(host_index);
    }
    Image& image = images[key];
    if (is_lru_) image.frequency = {};
    image.frequency.AddUse(GetTime());
    return image.loaded_time < kLoadTime;
  }

  // Returns false if the image was complete already.
  bool LoadImage(int host_index, uint64_t key, double time) {
    double& loaded_time = images_[host_index][key].loaded_time;
    if (loaded_time >= kLoadTime) return false;
    loaded_time += time;
    PublishImages(host_index);
    return true;
  }

  void PublishImages(int host_index) {
    hosts_[host_index].clear_images();
    for (const auto& [key, image] : images_[host_index]) {
      auto& index = *hosts_[host_index].mutable_images()->add_warm_indexes();
      index.set_affinity_key(key);
      index.set_resident_bytes(
          std::llround(kImageBytes * std::min(image.loaded_time / kLoadTime, 1.0)));
    }
  }

  // Returns whether the job has ended. After its work, each clone exits within a mean of 0.75 s.
  bool AdvanceJob(const std::string& fork_id) {
    Job& job = jobs_[fork_id];
    ForkOccupancy& fork = forks_[fork_id];
    std::erase_if(fork.host_names, [&](const std::string& name) {
      const int host_index = std::stoi(name);
      const bool has_exited = job.work <= 0 && generator_() % 3 == 0;
      running_keys_[host_index] = has_exited ? 0 : fork.placement.affinity_key;
      if (job.work > 0 && !LoadImage(host_index, fork.placement.affinity_key, kStepTime)) {
        job.work -= kStepTime;
        totals_.work[fork.owner_uid] += kStepTime;
      }
      return has_exited;
    });
    if (job.work > 0 || !fork.host_names.empty()) return false;
    totals_.job_times.push_back(now_ - job.submit_time);
    --job_counts_[fork.owner_uid];
    forks_.erase(fork_id);
    return true;
  }

  const Workload workload_;
  const double delay_factor_;  // Scales GetColdHostDelay.
  const bool is_lru_;
  const proto::Platform platform_ = DetectPlatform();
  std::mt19937 generator_;
  Totals& totals_;
  double now_ = 0;
  double submitted_work_ = 0;
  size_t submitted_count_ = 0;
  std::array<size_t, kUserCount> job_counts_{};
  std::array<proto::HostRecord, kHostCount> hosts_;
  std::array<std::map<uint64_t, Image>, kHostCount> images_;  // By affinity key.
  std::array<uint64_t, kHostCount> running_keys_{};
  std::map<std::string, Job> jobs_;
  PoolOccupancy forks_;
  QueuePolicy policy_;
};

void SimulateWorkload(const Workload& workload, double delay_factor, bool is_lru) {
  constexpr uint32_t kSeedCount = 3;
  Totals totals;
  for (uint32_t seed = 1; seed <= kSeedCount; ++seed) {
    Simulation(workload, delay_factor, is_lru, seed, totals).RunSteps();
  }
  std::vector<double>& times = totals.job_times;
  std::ranges::sort(times);
  absl::PrintF(
      "%-12s useful=%.1f%% cold_clones=%.1f%% cold_standbys=%d share_ratio=%.2f p50=%.0fs "
      "p99=%.0fs max=%.0fs\n",
      workload.name,
      100 * std::reduce(totals.work.begin(), totals.work.end()) /
          (kSeedCount * kHostCount * kRunTime),
      100 * totals.cold_clone_count / totals.clone_count, totals.cold_standby_count / kSeedCount,
      std::ranges::max(totals.work) / std::ranges::min(totals.work), times[times.size() / 2],
      times[times.size() * 99 / 100], times.back());
}

}  // namespace
}  // namespace flockfork

int main(int argc, char** argv) {
  using flockfork::Workload;
  const double delay_factor = argc > 1 ? std::max(std::strtod(argv[1], nullptr), 0.001) : 1;
  const bool is_lru = argc > 2 && std::string_view(argv[2]) == "lru";
  for (const Workload& workload :
       {Workload{"4-images", 1, 16}, Workload{"4-shallow", 1, 4}, Workload{"4-open", 1, 0},
        Workload{"12-images", 3, 16}, Workload{"12-shallow", 3, 4}, Workload{"12-open", 3, 0}}) {
    flockfork::SimulateWorkload(workload, delay_factor, is_lru);
  }
}
