pkg_check_modules(codecs REQUIRED IMPORTED_TARGET GLOBAL liblz4 libzstd)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)

flockfork_list_sources(sources test_sources)

flockfork_add_library(transport
  SOURCES ${sources}
  LIBRARIES absl::synchronization ff_memory ff_transport_proto absl::any_invocable absl::btree
            OpenSSL::Crypto PkgConfig::codecs ${IPSEC_MB_LIBRARY})
# IPsec-MB declares the alignment of its structures only if this is defined.
target_compile_definitions(ff_transport PRIVATE LINUX)
flockfork_add_test(transport SOURCES ${test_sources} LIBRARIES ff_transport)
