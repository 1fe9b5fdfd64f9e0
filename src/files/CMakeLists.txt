pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.11)

flockfork_list_sources(sources test_sources EXCLUDE reader/main.cc)
flockfork_add_library(files
  SOURCES ${sources}
  LIBRARIES ff_checkpoint ff_files_proto ff_framing OpenSSL::Crypto PkgConfig::fuse3)

add_executable(flockfork-file-reader reader/main.cc)
target_link_libraries(flockfork-file-reader PRIVATE ff_files)
set_target_properties(flockfork-file-reader PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/flockfork)
install(TARGETS flockfork-file-reader RUNTIME DESTINATION lib/flockfork)

flockfork_add_test(files SOURCES ${test_sources} LIBRARIES ff_files)
if(FLOCKFORK_BUILD_TESTS)
  add_dependencies(files_test flockfork-file-reader)
endif()
