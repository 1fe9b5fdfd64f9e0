find_package(CURL REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(tinyxml2 REQUIRED IMPORTED_TARGET GLOBAL tinyxml2)

flockfork_list_sources(sources test_sources)
flockfork_add_library(storage SOURCES ${sources} LIBRARIES
  ff_job_files ff_output ff_process ff_storage_proto OpenSSL::Crypto PkgConfig::tinyxml2 ZLIB::ZLIB)
target_include_directories(ff_storage SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
flockfork_add_test(storage SOURCES ${test_sources} LIBRARIES ff_storage)
