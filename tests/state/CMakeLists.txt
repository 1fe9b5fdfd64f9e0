# Each NAME.c creates one kind of state, forks, and verifies it in the parent and in the clones.
flockfork_add_test_guests(state)

pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
target_link_libraries(remote_files_state PRIVATE PkgConfig::fuse3)
target_link_libraries(random_generators_state PRIVATE OpenSSL::Crypto)

foreach(name forking_constructor seeded_generator slow_constructor)
  add_library(${name} SHARED libraries/${name}.c)
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
  add_dependencies(state_programs ${name})
endforeach()
target_link_libraries(forking_constructor PRIVATE flockfork)
target_link_libraries(seeding_handlers_state PRIVATE seeded_generator)
target_compile_definitions(owned_locks_state PRIVATE
  FORKING_CONSTRUCTOR_PATH="$<TARGET_FILE:forking_constructor>")
target_compile_definitions(fork_beside_constructor_state PRIVATE
  SLOW_CONSTRUCTOR_PATH="$<TARGET_FILE:slow_constructor>")
# A sanitizer would add calls to its handlers, whose machine code the library examines.
target_compile_options(flag_handlers_state PRIVATE -O2 -fno-sanitize=all)
