find_package(nlohmann_json REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

# The shim links this library, which therefore needs no shared library but Abseil.
set(shim_sources map/control_protocol.cc map/shim_config.cc)
flockfork_add_library(shim_protocol
  SOURCES ${shim_sources} LIBRARIES ff_base nlohmann_json::nlohmann_json)

flockfork_add_library(framing SOURCES framing.cc LIBRARIES ff_base protobuf::libprotobuf)

flockfork_list_sources(sources test_sources EXCLUDE framing.cc ${shim_sources})
flockfork_add_library(map_protocol
  SOURCES ${sources} LIBRARIES ff_map_task_proto ff_shim_protocol PkgConfig::isal PkgConfig::zstd)
flockfork_add_test(map_protocol SOURCES ${test_sources} LIBRARIES ff_map_protocol)
