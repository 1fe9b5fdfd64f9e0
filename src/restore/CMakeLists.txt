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

flockfork_list_sources(sources test_sources EXCLUDE clone_init.cc)
flockfork_add_library(restore
  SOURCES ${sources} embedded_code.S
  LIBRARIES ff_checkpoint ff_files ff_process PkgConfig::fuse3)
add_dependencies(ff_restore clone_init)

flockfork_add_test(restore SOURCES ${test_sources} LIBRARIES ff_restore)
flockfork_add_fuzzer(descriptor_validation
  SOURCES descriptor_validation_fuzzer.cc LIBRARIES ff_restore)
