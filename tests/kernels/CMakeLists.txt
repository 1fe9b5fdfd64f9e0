add_executable(vdso_guest vdso_guest.cc)
target_link_libraries(vdso_guest PRIVATE ff_guest_agent Threads::Threads)

add_executable(image_tool image_tool.cc)
target_link_libraries(image_tool PRIVATE ff_cluster ff_paging_testing)

set_target_properties(vdso_guest image_tool PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(vdso_guest PRIVATE ${PROJECT_SOURCE_DIR}/src)
