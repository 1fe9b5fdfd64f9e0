flockfork_list_sources(sources test_sources)

flockfork_add_library(paging
  SOURCES ${sources}
  LIBRARIES ff_image_file_proto ff_records_proto ff_system ff_transport absl::synchronization)

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_library(paging_testing
    SOURCES testing/fake_transport.cc testing/test_clone.cc LIBRARIES ff_paging)
endif()
flockfork_add_test(paging SOURCES ${test_sources} LIBRARIES ff_paging_testing SHARD_COUNT 4)
