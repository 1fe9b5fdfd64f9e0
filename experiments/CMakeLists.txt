# Designs that were measured and not chosen. Each names its journal entry. None is installed.
add_executable(page_landing page_landing/page_landing.cc)
target_link_libraries(page_landing PRIVATE ff_base)
add_executable(connection_cost control_connections/connection_cost.cc)
target_link_libraries(connection_cost PRIVATE ff_results_proto ff_rpc)
add_executable(fan_out_experiment
  fan_out/datagram_transfer.cc fan_out/main.cc fan_out/tcp_transfer.cc)
target_link_libraries(fan_out_experiment PRIVATE ff_transport PkgConfig::result_codecs)
find_package(ZLIB REQUIRED)
add_executable(read_parsers read_parsers/read_parsers.cc)
target_link_libraries(read_parsers PRIVATE ff_map_common ZLIB::ZLIB)
add_executable(memory_recycling memory_recycling/memory_recycling.cc)
add_executable(raw_multicast raw_multicast/raw_multicast.c)
add_executable(image_mapping image_mapping/image_mapping.c)
