flockfork_add_library(store
  SOURCES
    etcd_client.cc etcd_requests.cc etcd_watcher.cc fork_catalog.cc fork_state.cc fork_store.cc
    host_catalog.cc host_directory.cc host_registry.cc schema.cc
  LIBRARIES ff_etcd_proto ff_index_proto ff_metrics ff_rpc)
