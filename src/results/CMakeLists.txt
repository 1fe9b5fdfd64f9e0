pkg_check_modules(result_codecs REQUIRED IMPORTED_TARGET GLOBAL libisal libzstd)

flockfork_add_library(results
  SOURCES
    chunk_codec.cc data_directory.cc log_store.cc replica_client.cc replica_file.cc
    replica_server.cc result_service.cc result_upload.cc
  LIBRARIES ff_results_proto ff_store PkgConfig::result_codecs)
