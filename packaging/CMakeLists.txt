# `cmake --build BUILD --target package` writes BUILD/flockfork_VERSION_amd64.deb.
install(FILES flockfork-store.service flockforkd.service DESTINATION lib/systemd/system)
install(FILES prometheus-alerts.yml DESTINATION share/flockfork)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION share/doc/flockfork)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
  DESTINATION share/doc/flockfork)

function(add_manual_page name section document summary)
  set(page_path ${CMAKE_CURRENT_BINARY_DIR}/${name}.${section}.gz)
  set(inputs ${CMAKE_CURRENT_SOURCE_DIR}/build-manual-page.sh ${PROJECT_SOURCE_DIR}/docs/${document})
  add_custom_command(OUTPUT ${page_path} DEPENDS ${inputs} VERBATIM
    COMMAND ${inputs} ${page_path} ${summary} ${PROJECT_VERSION})
  add_custom_target(${name}_manual_page ALL DEPENDS ${page_path})
  add_dependencies(installed_programs ${name}_manual_page)
  install(FILES ${page_path} DESTINATION share/man/man${section})
endfunction()

find_program(LOWDOWN_PATH lowdown REQUIRED)
add_manual_page(flockfork 1 commands.md "inspect and control forks and hosts")
add_manual_page(flockfork-map 1 map.md "spread an aligner's reads over many hosts")
add_manual_page(flockfork-serve 1 resident-parents.md "keep an index loaded for later jobs")
add_manual_page(libflockfork 3 api.md "fork a running process onto many hosts")
add_manual_page(flockfork-map-output 7 map-output.md "output formats and files of flockfork map")
add_manual_page(flockfork-map-programs 7 map-programs.md "programs that flockfork map can run")
add_manual_page(flockfork-store 8 operations.md "the supervisor of a pool's etcd member")
add_manual_page(flockforkd 8 operations.md "the daemon of a Flockfork host")

# cpack rewrites this file, so it must not be created by `sudo cmake --install`.
if(NOT EXISTS ${PROJECT_BINARY_DIR}/install_manifest.txt)
  file(TOUCH ${PROJECT_BINARY_DIR}/install_manifest.txt)
endif()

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
set(CPACK_DEBIAN_PACKAGE_DEPENDS libcurl4)  # It is loaded with dlopen.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)
# Only the hosts of the etcd members, and machines that run local pools, need these.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-client, etcd-server, iproute2, nftables, python3")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
