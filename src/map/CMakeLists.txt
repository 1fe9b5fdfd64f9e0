flockfork_list_sources(command_sources test_sources EXCLUDE shim tracer)
flockfork_add_library(map SOURCES ${command_sources}
  LIBRARIES ff_client ff_genomics ff_guest_calls ff_job_output ff_job_request_proto ff_jobs
  ff_storage)

file(GLOB_RECURSE shim_sources CONFIGURE_DEPENDS shim/*.cc)
add_library(flockfork_map MODULE ${shim_sources} executable_file.cc)
# The shim executes it, also in a container whose image has only glibc.
add_executable(flockfork-trace tracer/main.cc tracer/substitute_call.cc
  tracer/traced_call.cc executable_file.cc
  shim/descriptors.cc shim/loaded_file_log.cc shim/runtime/private_heap.cc
  shim/runtime/static_abseil.cc)
set_target_properties(flockfork-trace PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/flockfork)
install(TARGETS flockfork-trace RUNTIME DESTINATION lib/flockfork)
add_dependencies(flockfork_map flockfork-trace)

# A process has one library for each soname, so a shared library of the shim would replace the
# program's. The archives precede the shared libraries, which --as-needed then omits.
foreach(name shim_protocol system base)
  list(APPEND archives $<TARGET_FILE:ff_${name}>)
endforeach()
foreach(name absl_statusor absl_status absl_strerror absl_cord absl_cordz_info absl_cord_internal
    absl_cordz_handle absl_bad_optional_access absl_str_format_internal absl_synchronization
    absl_graphcycles_internal absl_stacktrace absl_symbolize absl_debugging_internal
    absl_demangle_internal absl_malloc_internal absl_time absl_time_zone absl_strings
    absl_strings_internal absl_int128 absl_throw_delegate absl_base absl_spinlock_wait
    absl_raw_logging_internal)
  list(APPEND archives -l:lib${name}.a)
endforeach()
foreach(target flockfork_map flockfork-trace)
  target_link_libraries(${target} PRIVATE ${archives} ff_shim_protocol ff_system)
  target_link_options(${target} PRIVATE -static-libstdc++ -static-libgcc
    LINKER:--exclude-libs=ALL,--gc-sections,--wrap=stderr)
endforeach()
target_link_libraries(flockfork_map PRIVATE flockfork)
target_link_options(flockfork_map PRIVATE LINKER:--wrap=syscall)
# The shim loads this copy in a container whose image has none.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libgcc_s.so.1
  OUTPUT_VARIABLE unwinder_path OUTPUT_STRIP_TRAILING_WHITESPACE)
set(unwinder_copy ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/flockfork/libgcc_s.so.1)
configure_file(${unwinder_path} ${unwinder_copy} COPYONLY)
install(FILES ${unwinder_copy} DESTINATION lib/flockfork)
foreach(package libabsl-dev libstdc++6)
  install(FILES /usr/share/doc/${package}/copyright
    DESTINATION lib/flockfork RENAME ${package}.copyright OPTIONAL)
endforeach()
# Lazy binding would make each clone fetch the symbol tables of all libraries.
target_link_options(flockfork_map PRIVATE LINKER:-z,now
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/shim/exports.map LINKER:--no-undefined)
flockfork_install_target(flockfork_map)

find_package(ZLIB REQUIRED)
flockfork_add_test(map SOURCES ${test_sources} LIBRARIES ff_map ZLIB::ZLIB)
