pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.11)

# The init program has no C library, and so no runtime for sanitizers or stack protection.
add_executable(clone_init clone_init.cc)
target_include_directories(clone_init PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(clone_init PRIVATE
  -O2 -fno-builtin -fno-exceptions -fno-sanitize=all -fno-stack-protector)
target_link_options(clone_init PRIVATE
  -static -no-pie -nostdlib -fno-sanitize=all -s LINKER:--entry=RunInit)
set_target_properties(clone_init PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

set_source_files_properties(embedded_code.S PROPERTIES
  COMPILE_DEFINITIONS CLONE_INIT_PATH="${CMAKE_CURRENT_BINARY_DIR}/clone_init"
  OBJECT_DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/clone_init)

flockfork_add_library(restore
  SOURCES clone_namespace.cc clone_process.cc collapse_filter.cc credential_restore.cc
          descriptor_validation.cc
          embedded_code.S fd_table.cc file_restore.cc image_restore.cc memory_restore.cc process_id.cc
          process_restore.cc reopened_files.cc restorer.cc served_file_system.cc stop_waiter.cc
          thread_restore.cc timer_signals.cc confinement_restore.cc mount_restore.cc mount_tree.cc
  LIBRARIES ff_checkpoint ff_process PkgConfig::fuse3)
add_dependencies(ff_restore clone_init)

flockfork_add_test(restore
  SOURCES clone_process_test.cc descriptor_validation_test.cc mount_restore_test.cc
    served_file_system_test.cc
  LIBRARIES ff_restore)
flockfork_add_fuzzer(descriptor_validation
  SOURCES descriptor_validation_fuzzer.cc LIBRARIES ff_restore)
