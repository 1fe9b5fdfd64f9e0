pkg_check_modules(result_codecs REQUIRED IMPORTED_TARGET GLOBAL libisal libzstd)

# Apart, because the `flockfork` command decodes results and links no gRPC.
flockfork_add_library(chunk_codec
  SOURCES chunk_codec.cc
  LIBRARIES ff_base PkgConfig::result_codecs)

flockfork_add_library(results
  SOURCES
    chunk_pipeline.cc clone_log.cc data_directory.cc disk_monitor.cc free_space.cc
    replica_client.cc replica_combination.cc
    replica_file.cc replica_format.cc replica_placement.cc replica_server.cc result_removal.cc
    result_service.cc result_upload.cc unlisted_results.cc
  LIBRARIES ff_chunk_codec ff_results_proto ff_store)

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_library(results_testing
    SOURCES testing/test_pool.cc
    LIBRARIES ff_results ff_store_testing)
endif()
flockfork_add_test(results
  SOURCES read_balancer_test.cc replica_file_test.cc result_service_test.cc
  LIBRARIES ff_results_testing)
