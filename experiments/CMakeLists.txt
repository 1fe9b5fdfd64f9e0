# Designs that were measured and not chosen. Each names its journal entry. None is installed.
add_executable(page_landing page_landing/page_landing.cc)
target_link_libraries(page_landing PRIVATE ff_base)
add_executable(connection_cost control_connections/connection_cost.cc)
target_link_libraries(connection_cost PRIVATE ff_results_proto ff_rpc)
