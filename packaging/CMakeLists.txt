# `cmake --build BUILD --target package` writes BUILD/flockfork_VERSION_amd64.deb.
install(FILES flockfork-store.service flockforkd.service DESTINATION lib/systemd/system)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/flockfork)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/flockfork)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME flockfork)
set(CPACK_PACKAGE_CONTACT "The Flockfork developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "fork a running process onto many hosts")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "The daemon, the command-line tool, the C library with its header, and the Python package.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only the hosts of the etcd members, and machines that run local pools, need these.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-client, etcd-server, iproute2, nftables, python3")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
