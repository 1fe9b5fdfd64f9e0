# The sources in this directory itself are part of ff_map.
target_sources(ff_map_worker PRIVATE worker/range_task.cc worker/run_exchange.cc worker/run_file.cc)
target_sources(flockfork-encode PRIVATE
  encoder/index_builder.cc encoder/range_merger.cc encoder/run_writer.cc)
