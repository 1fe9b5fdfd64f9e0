find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(log_checksum REQUIRED IMPORTED_TARGET GLOBAL libisal)

# These three have what the command and the daemon know about the members.
flockfork_add_library(record_checksum
  SOURCES record_checksum.cc LIBRARIES ff_etcd_log_proto PkgConfig::log_checksum)
flockfork_add_library(etcd_cluster
  SOURCES etcd_cluster.cc etcd_version.cc position_copy_path.cc
  LIBRARIES ff_config nlohmann_json::nlohmann_json PkgConfig::log_checksum)
flockfork_add_library(etcd_https
  SOURCES etcd_quota.cc member_https.cc LIBRARIES ff_config OpenSSL::SSL PkgConfig::httplib)

flockfork_list_sources(sources test_sources
  EXCLUDE etcd_cluster.cc etcd_quota.cc etcd_version.cc member_https.cc position_copy_path.cc
          record_checksum.cc)
flockfork_add_library(etcd_member
  SOURCES ${sources}
  LIBRARIES absl::time ff_etcd_cluster ff_etcd_https ff_etcd_log_proto ff_record_checksum
            PkgConfig::log_checksum)
flockfork_add_test(etcd_member SOURCES ${test_sources} LIBRARIES ff_etcd_member)

add_executable(flockfork-store main.cc)
target_link_libraries(flockfork-store PRIVATE CLI11::CLI11 ff_etcd_member)
target_compile_definitions(flockfork-store PRIVATE FLOCKFORK_VERSION="${PROJECT_VERSION}")
flockfork_install_target(flockfork-store)
