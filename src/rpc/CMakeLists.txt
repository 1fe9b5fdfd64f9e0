flockfork_add_library(rpc
  SOURCES channel_pool.cc grpc_runtime.cc tls_files.cc
  LIBRARIES ff_base ff_records_proto OpenSSL::Crypto PkgConfig::grpc)
