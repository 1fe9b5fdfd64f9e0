#pragma once

#include <functional>
#include <future>
#include <memory>
#include <utility>

#include "base/random.h"
#include "base/status.h"
#include "memory/userfaultfd_requests.h"
#include "paging/pager.h"
#include "paging/testing/fake_transport.h"
#include "paging/testing/test_clone.h"
#include "paging/testing/test_image.h"

namespace flockfork {

// A pager on a FakeTransport.
class TestHost {
 public:
  explicit TestHost(const PagerOptions& options = {}) {
    auto transport = std::make_unique<FakeTransport>();
    transport_ = transport.get();
    pager_ = std::make_unique<Pager>(options, std::move(transport));
  }

  Pager& GetPager() const { return *pager_; }
  FakeTransport& GetTransport() const { return *transport_; }
  const PagingCounters& GetCounters() const { return pager_->GetCounters(); }

 private:
  FakeTransport* transport_;
  std::unique_ptr<Pager> pager_;
};

// One generation on a TestHost, with at most one clone at a time.
class TestFork {
 public:
  // `config` gets the layout of `image`, and a new generation ID unless it has one.
  TestFork(TestHost& host, const std::shared_ptr<TestImage>& image, GenerationConfig config = {})
      : image_(image) {
    host.GetTransport().SetSource(image);
    if (config.secret.id == GenerationSecret().id) {
      config.secret.id = GenerateRandom<decltype(config.secret.id)>();
    }
    secret_ = config.secret;
    config.layout = image->GetLayout();
    if (config.mappable_ranges.empty()) config.mappable_ranges = {{0, kUserAddressLimit}};
    generation_ = host.GetPager().OpenGeneration(std::move(config)).value();
    session_ = &host.GetTransport().GetLastSession();
  }

  // Attaches a clone that waits for Release before it runs `body`.
  void AttachClone(const std::function<void()>& body, int mapping_flags = 0) {
    memory_.reset();
    failure_ = {};
    uint64_t page_count = 0;
    for (const proto::MemoryExtent& extent : image_->GetLayout().memory_extents()) {
      page_count += extent.page_count();
    }
    const ImageMapping mapping = generation_->DescribeImageMapping();
    clone_ = std::make_unique<TestClone>(page_count, body, mapping_flags, mapping);
    CloneUserfaultfds userfaultfds = clone_->TakeUserfaultfds();
    for (const proto::MemoryExtent& extent : image_->GetLayout().memory_extents()) {
      const AddressRange range{extent.address(), extent.page_count() * kPageSize};
      uint64_t mode =
          extent.is_file_backed() ? kFileMappingRegisterMode : UFFDIO_REGISTER_MODE_MISSING;
      if (std::ranges::count(mapping.ranges, range) > 0) mode |= UFFDIO_REGISTER_MODE_MINOR;
      FF_CHECK(RegisterWithUserfaultfd(userfaultfds.memory.Get(), range, mode));
    }
    memory_ = generation_
                  ->AttachClone(std::move(userfaultfds), clone_->GetPid(), clone_->GetPidfd(),
                                [this](const absl::Status& status) { failure_.set_value(status); })
                  .value();
  }

  void StartClone(const std::function<void()>& body, int mapping_flags = 0) {
    AttachClone(body, mapping_flags);
    clone_->Release();
  }

  // Returns the wait(2) status.
  int RunClone(const std::function<void()>& body, int mapping_flags = 0) {
    StartClone(body, mapping_flags);
    return clone_->WaitForExit();
  }

  // Sends the whole image, and returns whether a clone then reads exactly its bytes.
  bool SendAndVerifyImage() {
    AttachClone([&] { FF_CHECK(image_->Matches(GetTestPage(0), image_->GetAllPages())); });
    session_->SendPages(image_->GetAllPages());
    clone_->Release();
    return clone_->WaitForExit() == 0;
  }

  void DetachClone() { memory_.reset(); }
  absl::Status WaitForFailure() { return failure_.get_future().get(); }

  const GenerationSecret& GetSecret() const { return secret_; }
  Generation& GetGeneration() const { return *generation_; }
  FakeSession& GetSession() const { return *session_; }
  TestClone& GetClone() const { return *clone_; }
  CloneMemory& GetMemory() const { return *memory_; }

 private:
  std::shared_ptr<TestImage> image_;
  GenerationSecret secret_;
  std::shared_ptr<Generation> generation_;
  FakeSession* session_;
  std::promise<absl::Status> failure_;
  std::unique_ptr<TestClone> clone_;
  std::unique_ptr<CloneMemory> memory_;
};

}  // namespace flockfork
