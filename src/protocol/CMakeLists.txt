find_package(nlohmann_json REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

# The protocols outside map/ have only headers.
flockfork_list_sources(sources test_sources)
flockfork_add_library(map_protocol
  SOURCES ${sources} LIBRARIES ff_base nlohmann_json::nlohmann_json PkgConfig::isal PkgConfig::zstd)
flockfork_add_test(map_protocol SOURCES ${test_sources} LIBRARIES ff_map_protocol)
