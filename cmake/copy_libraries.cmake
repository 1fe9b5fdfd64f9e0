# cmake -DMODULE=FILE -DDESTINATION=DIRECTORY -P copy_libraries.cmake
# Copies the system libraries that FILE loads, except those of glibc and of sanitizers.
file(GLOB old_copies ${DESTINATION}/*.so.*)
foreach(path IN LISTS old_copies)
  file(REMOVE ${path})
endforeach()
file(GET_RUNTIME_DEPENDENCIES MODULES ${MODULE} RESOLVED_DEPENDENCIES_VAR paths
  PRE_EXCLUDE_REGEXES "^(ld-linux.*|lib(c|m|flockfork|.*san))\\.so")
foreach(path IN LISTS paths)
  cmake_path(GET path FILENAME name)
  file(COPY_FILE ${path} ${DESTINATION}/${name})
endforeach()
