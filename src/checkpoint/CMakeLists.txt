# The agent is linked into libflockfork. Its snapshot process and clones run on stacks that no
# sanitizer knows, and must not write to the guest's memory.
flockfork_add_library(guest_agent SOURCES guest_agent.cc syscall_trampoline.S)
target_compile_options(ff_guest_agent PRIVATE
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-sanitize=all -fvisibility=hidden>)

flockfork_add_library(platform
  SOURCES platform.cc procfs.cc xsave_area.cc
  LIBRARIES ff_base ff_descriptor_proto OpenSSL::Crypto)
