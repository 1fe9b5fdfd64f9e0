// ff_fork against a scripted daemon. The pool tests cover forks that succeed.
#include <gmock/gmock.h>

#include <filesystem>
#include <future>
#include <string>

#include "base/page.h"
#include "base/socket_io.h"
#include "flockfork.h"
#include "protocol/guest_protocol.h"

// ff_fork searches whole ELF segments, which contain the redzones of global variables.
extern "C" const char* __asan_default_options() { return "intercept_memmem=0"; }

namespace flockfork {
namespace {

using testing::HasSubstr;

class ForkTest : public testing::Test {
 protected:
  struct ForkRequest {
    UniqueFd connection;
    guest_protocol::ForkArguments arguments;
    std::vector<AddressRange> ranges;
  };

  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs yet.
  void SetUp() override { setenv(guest_protocol::kSocketPathVariable, socket_path_.c_str(), 1); }
  void TearDown() override { std::filesystem::remove(socket_path_); }

  void StartListening() {
    sockaddr_un address{};
    ASSERT_EQ(MakeUnixAddress(socket_path_.c_str(), address), 0);
    ASSERT_EQ(bind(listener_.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    ASSERT_EQ(listen(listener_.Get(), 1), 0);
  }

  ForkRequest AcceptRequest() const {
    ForkRequest fork{UniqueFd(accept(listener_.Get(), nullptr, nullptr))};
    guest_protocol::Request request;
    EXPECT_EQ(ReceiveAll(fork.connection.Get(), &request, sizeof request), 0);
    EXPECT_EQ(ReceiveAll(fork.connection.Get(), &fork.arguments, sizeof fork.arguments), 0);
    const size_t range_bytes = request.payload_bytes - sizeof fork.arguments;
    fork.ranges.resize(range_bytes / sizeof(AddressRange));
    EXPECT_EQ(ReceiveAll(fork.connection.Get(), fork.ranges.data(), range_bytes), 0);
    return fork;
  }

  // Calls ff_fork, refuses it with -EAGAIN and `text`, and returns what the daemon received.
  ForkRequest RefuseFork(const std::string& text) {
    auto daemon = std::async(std::launch::async, [&] {
      ForkRequest fork = AcceptRequest();
      const guest_protocol::Reply reply{-EAGAIN, static_cast<uint32_t>(text.size())};
      SendAll(fork.connection.Get(), &reply, sizeof reply);
      SendAll(fork.connection.Get(), text.data(), text.size());
      return fork;
    });
    EXPECT_EQ(CallFork({.clone_count = 2}), -EAGAIN);
    return daemon.get();
  }

  static int CallFork(const ff_fork_options& options) {
    ff_cluster* cluster = nullptr;
    const int result = ff_fork(&options, &cluster);
    EXPECT_EQ(cluster, nullptr);
    return result;
  }

  std::string socket_path_ = testing::TempDir() + "fork_test." + std::to_string(getpid());
  UniqueFd listener_{socket(AF_UNIX, SOCK_STREAM, 0)};
};

TEST_F(ForkTest, NamesTheInvalidOption) {
  EXPECT_EQ(CallFork({}), -EINVAL);
  EXPECT_STREQ(ff_get_last_error(), "ff_fork: clone_count must be at least 1");
  EXPECT_EQ(CallFork({.clone_count = 257}), -EAGAIN);
  EXPECT_STREQ(ff_get_last_error(),
               "ff_fork: 257 clones are required, but a fork uses at most 256 hosts");
  EXPECT_EQ(CallFork({.clone_count = 2, .min_clone_count = 3}), -EINVAL);
  EXPECT_STREQ(ff_get_last_error(), "ff_fork: min_clone_count=3 exceeds clone_count=2");
  EXPECT_EQ(ff_fork(nullptr, nullptr), -EINVAL);
  EXPECT_EQ(ff_join_clones(nullptr, 0), -EINVAL);
}

TEST_F(ForkTest, SaysHowToStartAMissingDaemon) {
  EXPECT_EQ(CallFork({.clone_count = 1}), -ECONNREFUSED);
  EXPECT_THAT(ff_get_last_error(), HasSubstr(socket_path_));
  EXPECT_THAT(ff_get_last_error(), HasSubstr("flockfork local up"));
}

TEST_F(ForkTest, ReturnsTheErrorAndTheTextOfTheDaemon) {
  StartListening();
  RefuseFork("only 1 host is ready");
  EXPECT_STREQ(ff_get_last_error(), "only 1 host is ready");
}

TEST_F(ForkTest, TimesOutIfTheDaemonNeverAnswers) {
  StartListening();
  EXPECT_EQ(CallFork({.clone_count = 1, .timeout_ms = 1}), -ETIMEDOUT);
}

TEST_F(ForkTest, SendsAScratchRangeWithTheNextForkOnly) {
  alignas(kPageSize) static char memory[4 * kPageSize];
  const auto address = reinterpret_cast<uintptr_t>(memory);
  StartListening();
  ASSERT_EQ(ff_mark_scratch(memory + 1, 3 * kPageSize), 0);
  ASSERT_EQ(ff_prefetch_memory(memory + 5, 7), 0);
  const ForkRequest fork = RefuseFork("refused");
  EXPECT_EQ(fork.arguments.scratch_range_count, 1);
  EXPECT_THAT(fork.ranges, testing::ElementsAre(AddressRange{address + 1, 3 * kPageSize},
                                                AddressRange{address + 5, 7}));
  EXPECT_THAT(RefuseFork("refused").ranges, testing::IsEmpty());
}

}  // namespace
}  // namespace flockfork
