find_package(nlohmann_json REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

# The code that the command and the shim share.
flockfork_add_library(map_common
  SOURCES control_protocol.cc input_decoder.cc input_file.cc line_reader.cc record_reader.cc
          input_format.cc request_scheduler.cc shim_config.cc slice.cc
  LIBRARIES ff_base nlohmann_json::nlohmann_json PkgConfig::isal)

flockfork_add_library(map
  SOURCES clone_watcher.cc command_template.cc control_server.cc job_report.cc map_job.cc
          output_file.cc output_format.cc output_merger.cc output_path.cc stale_logs.cc
          program_process.cc result_collector.cc
          result_prefetcher.cc slice_planner.cc splice_buffer.cc
  LIBRARIES ff_admin_client ff_map_common)

add_library(flockfork_map MODULE
  shim/argument_guard.cc shim/descriptors.cc shim/interposers.cc shim/output_guard.cc
  shim/parent_channel.cc shim/parent_relay.cc shim/program_profile.cc shim/shim.cc
  shim/shared_segments.cc shim/slice_feeder.cc)
target_link_libraries(flockfork_map PRIVATE ff_map_common flockfork)
# Lazy binding would make each clone fetch the symbol tables of all libraries.
target_link_options(flockfork_map PRIVATE LINKER:-z,now
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/shim/exports.map LINKER:--no-undefined)
flockfork_install_target(flockfork_map)

find_package(ZLIB REQUIRED)
flockfork_add_test(map
  SOURCES command_template_test.cc input_decoder_test.cc output_file_test.cc
          output_merger_test.cc record_reader_test.cc request_scheduler_test.cc
          slice_planner_test.cc
  LIBRARIES ff_map ZLIB::ZLIB)
