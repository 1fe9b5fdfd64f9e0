#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "daemon/daemon.h"

int main(int argc, char** argv) {
  CLI::App app("The Flockfork daemon of one host", "flockforkd");
  std::string config_path = flockfork::kDefaultConfigPath;
  app.add_option("--config", config_path, "The TOML configuration file")->capture_default_str();
  app.set_version_flag("--version", FLOCKFORK_VERSION);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_default_logger(spdlog::stderr_logger_mt("flockforkd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);

  const auto config = flockfork::LoadDaemonConfig(config_path);
  if (config.ok()) spdlog::set_level(spdlog::level::from_str(config->log_level));
  const absl::Status status = config.ok() ? flockfork::RunDaemon(*config) : config.status();
  spdlog::critical("{}", std::string(status.message()));
  return EXIT_FAILURE;
}
