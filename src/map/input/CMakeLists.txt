flockfork_list_sources(input_sources input_test_sources)
# The shim links this library, and so must not get the dependencies of ff_checkpoint.
list(APPEND input_sources ${PROJECT_SOURCE_DIR}/src/checkpoint/files/file_writers.cc)
flockfork_add_library(map_input
  SOURCES ${input_sources} LIBRARIES ff_base PkgConfig::archive PkgConfig::isal)

find_package(ZLIB REQUIRED)
flockfork_add_test(map_input SOURCES ${input_test_sources} LIBRARIES ff_map_input ZLIB::ZLIB)
flockfork_add_fuzzer(task_payload SOURCES task_payload_fuzzer.cc LIBRARIES ff_map_input)
