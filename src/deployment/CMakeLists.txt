find_package(nlohmann_json REQUIRED)
pkg_check_modules(log_checksum REQUIRED IMPORTED_TARGET GLOBAL libisal)

flockfork_add_library(deployment
  SOURCES
    certificates.cc corruption_check.cc etcd_cluster.cc etcd_log.cc etcd_member.cc etcd_quota.cc
    etcd_snapshot.cc host_config.cc member_files.cc member_https.cc member_reporter.cc
    start_policy.cc
  LIBRARIES
    absl::time ff_config ff_etcd_log_proto nlohmann_json::nlohmann_json OpenSSL::SSL
    PkgConfig::log_checksum)
flockfork_add_test(start_policy SOURCES start_policy_test.cc LIBRARIES ff_deployment)
