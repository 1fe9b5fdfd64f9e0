find_package(nlohmann_json REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(archive REQUIRED IMPORTED_TARGET libarchive)

add_subdirectory(input)

# The code that the command and the shim share.
set(common_sources control_protocol.cc request_scheduler.cc shim_config.cc slice.cc)
flockfork_add_library(map_common
  SOURCES ${common_sources} LIBRARIES ff_map_input nlohmann_json::nlohmann_json)

flockfork_list_sources(command_sources test_sources EXCLUDE ${common_sources} input shim)
list(FILTER test_sources EXCLUDE REGEX "^input/")
flockfork_add_library(map
  SOURCES ${command_sources} LIBRARIES ff_admin_client ff_map_common PkgConfig::archive)

add_library(flockfork_map MODULE
  shim/deferred_removals.cc shim/descriptors.cc shim/interposers.cc shim/output_guard.cc
  shim/parent_channel.cc shim/parent_relay.cc shim/pipe_guard.cc shim/shim.cc
  shim/shared_segments.cc shim/slice_feeder.cc)
target_link_libraries(flockfork_map PRIVATE ff_map_common flockfork)
# Lazy binding would make each clone fetch the symbol tables of all libraries.
target_link_options(flockfork_map PRIVATE LINKER:-z,now
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/shim/exports.map LINKER:--no-undefined)
flockfork_install_target(flockfork_map)

find_package(ZLIB REQUIRED)
flockfork_add_test(map SOURCES ${test_sources} LIBRARIES ff_map ZLIB::ZLIB)
