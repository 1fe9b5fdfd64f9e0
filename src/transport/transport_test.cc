// Runs transports on the loopback interface, with real sockets and threads.
#include "transport/transport.h"

#include <absl/synchronization/mutex.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <atomic>
#include <random>
#include <thread>

#include "base/condition_variable.h"
#include "base/random.h"
#include "base/test_support.h"
#include "transport/runtime/udp_socket.h"
#include "transport/wire/datagram.h"

namespace flockfork {
namespace {

PageDigest ComputePageDigest(std::span<const std::byte> page) {
  PageDigest digest;
  ComputePageDigests(page, {&digest, 1});
  return digest;
}

constexpr uint32_t kLoopbackAddress = 0x7f000001;
constexpr uint64_t kPageCount = 2048;
constexpr Duration kTimeout = 60s;

class MemoryImage final : public PageSource {
 public:
  MemoryImage() : bytes_(kPageCount * kPageSize) {
    // The upper half compresses.
    std::minstd_rand random;
    for (size_t index = 0; index < bytes_.size(); ++index) {
      bytes_[index] = static_cast<std::byte>(random() % (index < bytes_.size() / 2 ? 256 : 4));
    }
  }

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    if (is_failing) return absl::UnavailableError("the snapshot has ended");
    std::memcpy(destination.data(), &bytes_[first_page * kPageSize], destination.size());
    return absl::OkStatus();
  }

  const Bytes& GetBytes() const { return bytes_; }

  std::atomic<bool> is_failing = false;

 private:
  Bytes bytes_;
};

class MemorySink final : public PageSink {
 public:
  void WritePages(PageIndex first_page, std::span<const std::byte> pages,
                  std::span<const PageDigest> digests) override {
    EXPECT_EQ(digests.back(), ComputePageDigest(pages.last(kPageSize)));
    const absl::MutexLock lock(&mutex_);
    std::ranges::copy(pages, &bytes_[first_page * kPageSize]);
    for (size_t index = 0; index < digests.size(); ++index) is_present_[first_page + index] = true;
    has_new_page_.NotifyAll();
  }

  bool ReadPresentPage(PageIndex page, std::span<std::byte> destination) override {
    const absl::MutexLock lock(&mutex_);
    std::memcpy(destination.data(), &bytes_[page * kPageSize], kPageSize);
    return is_present_[page];
  }

  void FillFromCache(PageIndex /*first_page*/, std::span<const PageDigest> /*digests*/,
                     std::span<bool> /*is_filled*/) override {}

  // Faults on every page in order, and returns the image, or no bytes after a timeout.
  Bytes ReadImage(Session& session) {
    const absl::MutexLock lock(&mutex_);
    for (PageIndex page = 0; page < kPageCount; ++page) {
      if (!is_present_[page]) session.RequestPage(page);
      if (!has_new_page_.WaitUntil(
              mutex_, Clock::now() + kTimeout,
              [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return is_present_[page]; }))
        return {};
    }
    return bytes_;
  }

 private:
  absl::Mutex mutex_;
  ConditionVariable has_new_page_;
  Bytes bytes_ ABSL_GUARDED_BY(mutex_) = Bytes(kPageCount * kPageSize);
  std::vector<bool> is_present_ ABSL_GUARDED_BY(mutex_) = std::vector<bool>(kPageCount);
};

// Host 0 has the snapshot.
class TransportTest : public testing::Test {
 protected:
  struct Host {
    std::unique_ptr<Transport> transport;
    MemorySink sink;
    std::unique_ptr<Session> session;
  };

  TransportTest() {
    for (Host& host : hosts_) {
      // The relay keeps all traffic on the loopback interface.
      host.transport =
          Transport::Create(
              {.endpoint = {kLoopbackAddress, 0}, .mtu = 1500, .fan_out = FanOut::kRelay})
              .value();
      (&host == hosts_.data() ? group_.servers : group_.receivers)
          .push_back(host.transport->GetEndpoint());
    }
  }

  SessionConfig GetConfig(size_t host_index) {
    return {.secret = secret_,
            .image = {.page_count = kPageCount, .data_ranges = {{0, kPageCount}}},
            .group = group_,
            .snapshot = host_index == 0 ? image_ : nullptr,
            .sink = host_index == 0 ? nullptr : &hosts_[host_index].sink};
  }

  void OpenSession(size_t host_index) {
    Host& host = hosts_[host_index];
    host.session = host.transport->OpenSession(GetConfig(host_index)).value();
  }

  bool ReadsImage(size_t host_index) {
    return hosts_[host_index].sink.ReadImage(*hosts_[host_index].session) == image_->GetBytes();
  }

  GenerationSecret secret_ = GenerateRandom<GenerationSecret>();
  std::shared_ptr<MemoryImage> image_ = std::make_shared<MemoryImage>();
  PeerGroup group_;
  std::array<Host, 4> hosts_;
};

TEST_F(TransportTest, DeliversTheImageToEveryReceiver) {
  for (size_t index = 0; index < hosts_.size(); ++index) OpenSession(index);
  for (size_t index = 1; index < hosts_.size(); ++index) EXPECT_TRUE(ReadsImage(index)) << index;
}

TEST_F(TransportTest, StandbyServesAfterTheSnapshotHasFailed) {
  group_.servers.push_back(group_.receivers[0]);
  OpenSession(0);
  OpenSession(1);
  ASSERT_TRUE(WaitUntil([&] { return hosts_[1].session->IsComplete(); }));
  image_->is_failing = true;
  OpenSession(2);
  EXPECT_TRUE(ReadsImage(2));
}

TEST_F(TransportTest, IncompleteStandbyCopiesFromASiblingThatItsFirstPassMissed) {
  const auto open_sibling = [&](size_t host_index, uint64_t page_count) {
    const auto pages = std::span(image_->GetBytes()).first(page_count * kPageSize);
    std::vector<PageDigest> digests(page_count);
    ComputePageDigests(pages, digests);
    Host& host = hosts_[host_index];
    host.sink.WritePages(0, pages, digests);
    group_.receivers = {host.transport->GetEndpoint()};
    SessionConfig config = GetConfig(host_index);
    config.present_ranges = {{0, page_count}};
    host.session = host.transport->OpenSession(std::move(config)).value();
  };
  group_.servers = {hosts_[1].transport->GetEndpoint()};
  open_sibling(2, kPageCount / 2);
  OpenSession(1);
  Session& standby = *hosts_[1].session;
  ASSERT_TRUE(WaitUntil([&] { return standby.GetCounters().received_pages == kPageCount / 2; }));
  std::this_thread::sleep_for(300ms);  // Lets the pass end.
  open_sibling(3, kPageCount);
  standby.UpdateGroup(group_);
  EXPECT_TRUE(WaitUntil([&] { return standby.IsComplete(); }));
}

TEST_F(TransportTest, RefusesAGenerationThatIsOpen) {
  OpenSession(0);
  EXPECT_EQ(hosts_[0].transport->OpenSession(GetConfig(0)).status().code(),
            absl::StatusCode::kAlreadyExists);
}

TEST_F(TransportTest, RefusesARangeOutsideTheImage) {
  SessionConfig config = GetConfig(0);
  config.image.data_ranges = {{1, kPageCount}};
  EXPECT_EQ(hosts_[0].transport->OpenSession(config).status().message(),
            "the range first_page=1, page_count=2048 exceeds the image's 2048 pages");
}

TEST_F(TransportTest, CountsAndDropsInvalidDatagrams) {
  // The test's socket is listed as a receiver, so that the server sends it an authentic datagram.
  UdpSocket socket = UdpSocket::Bind({kLoopbackAddress, 0}).value();
  group_.receivers = {socket.GetLocalEndpoint().value()};
  OpenSession(0);
  OpenSession(1);
  pollfd readable{.fd = socket.GetFd(), .events = POLLIN};
  ASSERT_EQ(poll(&readable, 1, ToMicroseconds(kTimeout) / 1000), 1);
  Bytes buffer;
  Bytes replayed;
  socket.ReceiveBatches(buffer, [&](const ReceivedBatch& batch) {
    replayed.assign(batch.bytes.begin(), batch.bytes.begin() + batch.datagram_size);
  });
  Bytes forged = replayed;
  forged[kDatagramHeaderBytes] ^= std::byte{1};
  Bytes foreign = replayed;
  DatagramCipher(GenerateRandom<GenerationSecret>(), DatagramKind::kControl, {})
      .SealDatagram(0, foreign);
  Bytes rerouted = replayed;
  DatagramCipher(GetConfig(1).secret, DatagramKind::kGroupStream, {}).SealDatagram(0, rerouted);
  HopAuthenticator(GetConfig(1).secret).WriteTag(hosts_[1].transport->GetEndpoint(), rerouted);
  WriteHopHeader({.route = Route::kForward}, rerouted);
  Bytes truncated(replayed.begin(), replayed.begin() + kDatagramHeaderBytes);

  Transport& transport = *hosts_[1].transport;
  for (const Bytes* datagram : {&replayed, &forged, &foreign, &rerouted, &truncated}) {
    socket.SendBatch(transport.GetEndpoint(), *datagram, datagram->size());
  }
  ASSERT_TRUE(WaitUntil([&] { return transport.GetCounters().malformed_datagrams == 1; }));
  const TransportCounters counters = transport.GetCounters();
  EXPECT_EQ(counters.replayed_datagrams, 1);
  EXPECT_EQ(counters.forged_datagrams, 2);
  EXPECT_EQ(counters.foreign_datagrams, 1);
  EXPECT_TRUE(ReadsImage(1));
}

}  // namespace
}  // namespace flockfork
