# The package finds libflockfork relative to itself, so the build tree gets the installed layout.
set(package_directory lib/python3/dist-packages/flockfork)
file(GLOB package_files CONFIGURE_DEPENDS flockfork/*.py flockfork/py.typed)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/${package_directory})
foreach(package_file IN LISTS package_files)
  configure_file(${package_file} ${PROJECT_BINARY_DIR}/${package_directory}/ COPYONLY)
endforeach()
install(FILES ${package_files} DESTINATION ${package_directory})
