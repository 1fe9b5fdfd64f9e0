include(CMakePackageConfigHelpers)

# Both libraries are loaded into other people's programs, so they depend on libc alone.
set(guest_compile_options -fno-exceptions -fno-rtti -fno-threadsafe-statics)

# `flockfork map` and its worker link these too.
set(call_sources
  cluster_calls.cc cluster_handle.cc consumer_task_calls.cc daemon_connection.cc exit_report.cc
  clone_task_calls.cc fork_arguments.cc last_error.cc process_calls.cc task_sessions.cc)
flockfork_add_library(guest_calls SOURCES ${call_sources} LIBRARIES ff_base)

add_library(flockfork SHARED ${call_sources}
  model/call_search.cc model/clone_model.cc model/fork_handlers.cc model/loaded_module.cc
  model/lock_owners.cc model/other_threads.cc model/process_id_alias.cc model/random_generators.cc
  capture_child.cc file_output.cc fork.cc futex_retry.cc hints.cc image_advice.cc own_mappings.cc
  split_remap.cc sqlite_exclusion.cc sqlite_file_hiding.cc)
target_include_directories(flockfork
  PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>
  PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(flockfork PRIVATE ${guest_compile_options})
target_link_libraries(flockfork PRIVATE ff_guest_agent)
# Lazy binding would fetch the dynamic linker's pages in every clone.
target_link_options(flockfork PRIVATE
  LINKER:-z,now LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(flockfork PROPERTIES SOVERSION 0)
# An exit handler executes this library, so dlclose must not unmap it.
target_link_options(flockfork PRIVATE LINKER:-z,nodelete)
# The library calls its own madvise even if it was loaded after the C library.
target_link_options(flockfork PRIVATE LINKER:-Bsymbolic-functions)

configure_file(flockfork.pc.in flockfork.pc @ONLY)
write_basic_package_version_file(flockfork-config-version.cmake COMPATIBILITY SameMajorVersion)
flockfork_install_target(flockfork EXPORT flockfork)
install(EXPORT flockfork NAMESPACE flockfork:: FILE flockfork-config.cmake
  DESTINATION lib/cmake/flockfork)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/flockfork-config-version.cmake
  DESTINATION lib/cmake/flockfork)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/flockfork.pc DESTINATION lib/pkgconfig)
install(FILES ${PROJECT_SOURCE_DIR}/include/flockfork.h DESTINATION include)

add_library(flockfork_huge_pages MODULE huge_page_shim.cc)
target_include_directories(flockfork_huge_pages PRIVATE ${PROJECT_SOURCE_DIR}/src)
# Interposed allocators must not be sanitized, nor folded into calls of each other.
target_compile_options(flockfork_huge_pages PRIVATE
  ${guest_compile_options} -fno-builtin -fno-sanitize=all)
target_link_options(flockfork_huge_pages PRIVATE LINKER:-z,now -fno-sanitize=all)
flockfork_install_target(flockfork_huge_pages)

flockfork_add_test(guest SOURCES fork_test.cc hints_test.cc LIBRARIES ff_base flockfork)
