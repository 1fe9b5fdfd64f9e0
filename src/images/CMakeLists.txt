flockfork_list_sources(sources test_sources)
flockfork_add_library(images
  SOURCES ${sources} LIBRARIES ff_client ff_cluster ff_image_service_proto ff_map_proto
    ff_parents_proto)
flockfork_add_test(images SOURCES ${test_sources} LIBRARIES ff_images)
