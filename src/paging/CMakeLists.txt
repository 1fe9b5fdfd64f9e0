flockfork_add_library(paging
  SOURCES address_space.cc anonymous_mapping.cc attached_clone.cc blocking_read.cc cache_filler.cc
          clone_handle.cc fault_handler.cc huge_page_collapser.cc idle_cpu_meter.cc image_index.cc
          mapping_tracker.cc page_cache.cc pager.cc pending_faults.cc pinned_pages.cc
          received_image.cc receiving_generation.cc region_table.cc userfaultfd.cc
          userfaultfd_pins.cc verified_batch.cc
  LIBRARIES ff_base ff_image_proto ff_records_proto ff_transport absl::synchronization)

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_library(paging_testing
    SOURCES testing/fake_transport.cc testing/test_clone.cc LIBRARIES ff_paging)
endif()
flockfork_add_test(paging
  SOURCES fault_handler_test.cc mapping_tracker_test.cc page_set_test.cc pending_faults_test.cc
          received_image_test.cc userfaultfd_pins_test.cc
  LIBRARIES ff_paging_testing)
