pkg_check_modules(record_checksum REQUIRED IMPORTED_TARGET GLOBAL libisal)

flockfork_add_library(store
  SOURCES
    etcd_client.cc etcd_requests.cc etcd_watcher.cc fork_catalog.cc fork_state.cc fork_store.cc
    host_catalog.cc host_directory.cc host_registry.cc image_listings.cc job_catalog.cc
    lease_renewer.cc parent_catalog.cc queue_store.cc record_checksum.cc response_check.cc
    schema.cc store_quota.cc takeover_revocation.cc
  LIBRARIES ff_etcd_proto ff_index_proto ff_jobs_proto ff_metrics ff_queue_proto ff_rpc
            PkgConfig::record_checksum)

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_library(store_testing
    SOURCES testing/test_etcd.cc
    LIBRARIES ff_deployment ff_store GTest::gmock)
endif()
flockfork_add_test(etcd_client SOURCES etcd_client_test.cc LIBRARIES ff_store_testing)
flockfork_add_test(store_quota SOURCES store_quota_test.cc LIBRARIES ff_store_testing)
flockfork_add_test(store
  SOURCES fork_store_test.cc host_registry_test.cc record_checksum_test.cc
  LIBRARIES ff_store_testing)
