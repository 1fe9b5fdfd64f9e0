# The parts without I/O, which tests and fuzzers link without gRPC.
flockfork_add_library(cluster_rules
  SOURCES admission.cc candidate_queue.cc file_output_policy.cc guest_error.cc mailbox.cc member_rules.cc placement.cc
  LIBRARIES absl::cord ff_base ff_platform ff_records_proto)

flockfork_add_library(cluster
  SOURCES call_tree.cc
          clone_attempt.cc clone_monitor.cc clone_recruiter.cc control_client.cc control_service.cc coordinator.cc
          file_output_guard.cc
          fork_image.cc fork_launch.cc fork_participant.cc fork_table.cc fork_view.cc
          guest_path.cc guest_process.cc live_placement.cc local_member.cc messenger.cc participant_loop.cc
          host_prober.cc server_roster.cc start_priority.cc state_change.cc succession.cc
  LIBRARIES ff_checkpoint ff_cluster_rules ff_config ff_control_proto ff_metrics ff_paging
            ff_restore ff_results ff_rpc ff_store)

flockfork_add_test(cluster
  SOURCES admission_test.cc call_tree_test.cc
          candidate_queue_test.cc mailbox_test.cc member_rules_test.cc placement_test.cc
          state_change_test.cc
  LIBRARIES ff_cluster)
flockfork_add_test(fork_participant
  SOURCES fork_participant_test.cc LIBRARIES ff_cluster ff_paging_testing ff_store_testing)
