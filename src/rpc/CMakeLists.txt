flockfork_add_library(rpc
  SOURCES channel_pool.cc grpc_runtime.cc openssl_overrides.cc tls_files.cc
  LIBRARIES absl::synchronization ff_base ff_records_proto OpenSSL::SSL PkgConfig::grpc)
# Only shared libraries refer to the overrides, which does not make the linker include them.
target_link_options(ff_rpc INTERFACE LINKER:--undefined=SSL_CTX_new)
