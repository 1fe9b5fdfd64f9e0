flockfork_list_sources(sources test_sources)
flockfork_add_library(store
  SOURCES ${sources}
  LIBRARIES ff_etcd_proto ff_index_proto ff_jobs_proto ff_metrics ff_queue_proto
            ff_record_checksum ff_rpc ff_stored_image_proto)

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_library(store_testing
    SOURCES testing/test_etcd.cc
    LIBRARIES ff_certificates ff_etcd_https ff_store GTest::gmock)
endif()
flockfork_add_test(etcd_client SOURCES etcd/etcd_client_test.cc LIBRARIES ff_store_testing)
flockfork_add_test(store_quota SOURCES store_quota_test.cc LIBRARIES ff_store_testing)
list(REMOVE_ITEM test_sources etcd/etcd_client_test.cc store_quota_test.cc)
flockfork_add_test(store SOURCES ${test_sources} LIBRARIES ff_store_testing)
