# Each NAME.c creates one kind of state, forks, and verifies it in the parent and in the clones.
flockfork_add_test_guests(state)

pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
target_link_libraries(remote_files_state PRIVATE PkgConfig::fuse3)
target_link_libraries(random_generators_state PRIVATE OpenSSL::Crypto)

add_library(seeded_generator SHARED libraries/seeded_generator.c)
target_compile_definitions(seeded_generator PRIVATE _GNU_SOURCE)
target_link_libraries(library_seed_state PRIVATE seeded_generator)
