# The sources in this directory itself are part of ff_map.
target_sources(ff_map_worker PRIVATE worker/range_task.cc worker/run_exchange.cc worker/run_file.cc
  worker/send_scheduler.cc)
if(TARGET map_worker_test)
  target_sources(map_worker_test PRIVATE worker/range_fetch_test.cc worker/send_scheduler_test.cc)
endif()
target_sources(flockfork-encode PRIVATE
  encoder/index_builder.cc encoder/range_merger.cc encoder/run_writer.cc)
