#include "config/daemon_config.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr char kRequiredKeys[] = R"(address = "192.0.2.7"
etcd_endpoints = ["192.0.2.1:2379", "192.0.2.2:2379"]
tls = {ca = "ca.crt", certificate = "../host.crt", key = "/keys/host.key"}
)";

absl::StatusOr<DaemonConfig> ParseWithLines(const std::string& lines) {
  return ParseDaemonConfig(kRequiredKeys + lines, "/etc/pool/d.toml");
}

std::string GetErrorMessage(const std::string& lines) {
  return std::string(ParseWithLines(lines).status().message());
}

TEST(DaemonConfigTest, FillsInDefaultsAndResolvesPaths) {
  const auto config = ParseWithLines("");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_THAT(config->etcd_endpoints, ElementsAre("192.0.2.1:2379", "192.0.2.2:2379"));
  EXPECT_EQ(config->tls.ca_path, "/etc/pool/ca.crt");
  EXPECT_EQ(config->tls.certificate_path, "/etc/host.crt");
  EXPECT_EQ(config->tls.key_path, "/keys/host.key");
  EXPECT_EQ(config->GetGuestSocketPath(), "/run/flockfork/guest.sock");
  EXPECT_EQ(config->transport.endpoint.ipv4_address, 0xc0000207);
  EXPECT_EQ(config->transport.endpoint.port, config->page_port);
  EXPECT_GT(config->memory_limit_bytes, 0);
  EXPECT_GT(config->core_count, 0);
}

TEST(DaemonConfigTest, ConvertsUnitsAndDerivesTheCacheLimit) {
  const auto config = ParseWithLines(
      "memory_limit_mib = 8192\nsource_timeout_seconds = 1.5\n[cache]\nspare_limit_mib = 1\n"
      "[transport]\nfan_out = 'relay'\nprefetch = false\n[retention]\nmax_age_seconds = 60");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->memory_limit_bytes, uint64_t{8} << 30);
  EXPECT_EQ(config->cache.limit_bytes, uint64_t{8} << 30);
  EXPECT_EQ(config->source_timeout, 1500ms);
  EXPECT_EQ(config->retention, 1min);
  EXPECT_EQ(config->transport.fan_out, FanOut::kRelay);
  EXPECT_FALSE(config->transport.is_prefetch_enabled);
}

TEST(DaemonConfigTest, HostWithoutClonesKeepsNoIdleImagesByDefault) {
  EXPECT_EQ(ParseWithLines("max_clone_count = 0").value().cache.limit_bytes, 0);
  EXPECT_EQ(ParseWithLines("max_clone_count = 0\ncache.limit_mib = 1").value().cache.limit_bytes,
            1 << 20);
}

TEST(DaemonConfigTest, AcceptsByteOrderMarkAndCrlf) {
  const auto config = ParseDaemonConfig(
      std::string("\xEF\xBB\xBFhost_name = 'a'\r\n\r\n") + kRequiredKeys + "core_count = 3", "d");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->host_name, "a");
  EXPECT_EQ(config->core_count, 3);
}

TEST(DaemonConfigTest, NamesTheLineKeyAndValueOfAnError) {
  EXPECT_EQ(GetErrorMessage("page_port = 70000"),
            "/etc/pool/d.toml:4: page_port must be an integer from 1 to 65535, but is 70000");
  EXPECT_THAT(GetErrorMessage("cache.enabled = 'no'"), HasSubstr("must be true or false"));
  EXPECT_THAT(GetErrorMessage("source_timeout_seconds = nan"), HasSubstr("number of seconds"));
  EXPECT_THAT(GetErrorMessage("transport.fan_out = 'Relay'"), HasSubstr("one of \"auto\""));
  EXPECT_THAT(GetErrorMessage("host_name = '../a'"), HasSubstr("host_name must be"));
  EXPECT_THAT(GetErrorMessage("core_count ="), HasSubstr("/etc/pool/d.toml:4:"));
}

TEST(DaemonConfigTest, RejectsUnknownKeys) {
  EXPECT_THAT(GetErrorMessage("[cache]\nlimit = 1"), HasSubstr(":5: unknown key cache.limit"));
  EXPECT_THAT(GetErrorMessage("'cache.enabled' = false"), HasSubstr("unknown key \"cache.enabled"));
}

TEST(DaemonConfigTest, RejectsMissingAndUnusableAddresses) {
  EXPECT_THAT(std::string(ParseDaemonConfig("", "d").status().message()),
              HasSubstr("address must be the IPv4 address at which other hosts reach this one, "
                        "but is missing"));
  EXPECT_FALSE(IsUnicastAddress("0.0.0.0"));
  EXPECT_FALSE(IsUnicastAddress("239.0.0.1"));
  EXPECT_FALSE(ParseEtcdEndpoint("192.0.2.1").has_value());
  EXPECT_FALSE(ParseEtcdEndpoint("192.0.2.1:0").has_value());
}

TEST(DaemonConfigTest, ReportsAnotherFormatVersionBeforeItsUnknownKeys) {
  EXPECT_EQ(GetErrorMessage("format_version = 2\nfuture_key = 1"),
            "/etc/pool/d.toml: format_version is 2, but this release reads version 1");
}

TEST(DaemonConfigTest, NamesTheLineOfAnInvalidMetricsAddress) {
  EXPECT_THAT(GetErrorMessage("metrics_address = '127.0.0.256.1'\nmetrics_port = 9100"),
              HasSubstr(":4: metrics_address must be"));
  EXPECT_TRUE(ParseWithLines("metrics_address = '0.0.0.0'\nmetrics_port = 9100").ok());
  EXPECT_TRUE(ParseWithLines("metrics_address = '[::1]'\nmetrics_port = 9100").ok());
}

TEST(DaemonConfigTest, HostOfAnEtcdMemberLeavesMoreOfItsDiskFreeByDefault) {
  const std::string text =
      "address = '192.0.2.9'\netcd_endpoints = ['192.0.2.9:2379']\ndata_directory = '/tmp/absent'\n"
      "tls = {ca = 'a', certificate = 'b', key = 'c'}\n";
  EXPECT_GT(ParseDaemonConfig(text, "d").value().min_free_disk_bytes, 256 << 20);
  EXPECT_EQ(ParseDaemonConfig(text + "min_free_disk_mib = 1", "d").value().min_free_disk_bytes,
            1 << 20);
}

}  // namespace
}  // namespace flockfork
