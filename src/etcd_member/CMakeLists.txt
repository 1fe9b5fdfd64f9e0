find_package(nlohmann_json REQUIRED)
pkg_check_modules(log_checksum REQUIRED IMPORTED_TARGET GLOBAL libisal)

flockfork_list_sources(sources test_sources)
flockfork_add_library(etcd_member
  SOURCES ${sources}
  LIBRARIES
    absl::time ff_config ff_etcd_log_proto nlohmann_json::nlohmann_json OpenSSL::SSL
    PkgConfig::log_checksum)
flockfork_add_test(etcd_member SOURCES ${test_sources} LIBRARIES ff_etcd_member)
