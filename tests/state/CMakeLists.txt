# Each NAME.c creates one kind of state, forks, and verifies it in the parent and in the clones.
flockfork_add_test_guests(state)

pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
target_link_libraries(remote_files_state PRIVATE PkgConfig::fuse3)
target_link_libraries(random_generators_state PRIVATE OpenSSL::Crypto)
