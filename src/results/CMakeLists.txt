pkg_check_modules(result_codecs REQUIRED IMPORTED_TARGET GLOBAL libisal libzstd)

flockfork_add_library(results
  SOURCES
    chunk_codec.cc data_directory.cc log_store.cc replica_client.cc replica_file.cc
    replica_server.cc result_service.cc result_upload.cc
  LIBRARIES ff_results_proto ff_store PkgConfig::result_codecs)

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_library(results_testing
    SOURCES testing/test_pool.cc
    LIBRARIES ff_results ff_store_testing)
endif()
flockfork_add_test(results
  SOURCES replica_file_test.cc result_service_test.cc
  LIBRARIES ff_results_testing)
