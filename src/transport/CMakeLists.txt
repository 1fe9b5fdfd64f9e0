flockfork_add_library(transport
  SOURCES page_digest.cc
  LIBRARIES ff_base OpenSSL::Crypto)
