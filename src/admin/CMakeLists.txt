flockfork_add_library(admin_client
  SOURCES admin_client.cc framing.cc parents/parent_listener.cc progress_publisher.cc
  LIBRARIES ff_admin_proto ff_base ff_chunk_codec)

flockfork_add_library(admin
  SOURCES
    admin_server.cc admin_session.cc disk_audit.cc fork_reaper.cc host_listing.cc
    janitor.cc live_usage.cc parents/parent_directory.cc parents/parent_service.cc
    parents/parent_session.cc replica_repair.cc retention.cc timeline/timeline_builder.cc
    timeline/timeline_recorder.cc
  LIBRARIES ff_admin_client ff_control_proto ff_parents_proto ff_results)
flockfork_add_test(admin
  SOURCES admin_server_test.cc janitor_test.cc parents/parents_test.cc timeline/timeline_test.cc
  LIBRARIES ff_admin ff_results_testing)
