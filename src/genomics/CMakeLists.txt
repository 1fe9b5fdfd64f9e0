find_package(ZLIB REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(archive REQUIRED IMPORTED_TARGET GLOBAL libarchive)

flockfork_list_sources(read_sources test_sources
  EXCLUDE alignments duplicates encoder mergers profiles reference)
# The worker links this library, and must not get the dependencies of ff_checkpoint.
list(APPEND read_sources ${PROJECT_SOURCE_DIR}/src/checkpoint/files/file_writers.cc)
flockfork_add_library(reads
  SOURCES ${read_sources} LIBRARIES ff_map_task_proto ff_memory ff_storage ff_system
  PkgConfig::archive PkgConfig::isal PkgConfig::zstd ZLIB::ZLIB)
flockfork_add_fuzzer(range_scanner SOURCES reads/range_scanner_fuzzer.cc LIBRARIES ff_reads)

flockfork_list_sources(alignment_sources test_sources
  EXCLUDE compression encoder lanes mergers profiles reads)
flockfork_add_library(alignments SOURCES ${alignment_sources}
  LIBRARIES absl::flat_hash_map absl::flat_hash_set ff_map_protocol ff_reads)
foreach(path alignments/run_codec duplicates/optical_duplicates reference/fasta_parser)
  get_filename_component(name ${path} NAME)
  flockfork_add_fuzzer(${name} SOURCES ${path}_fuzzer.cc LIBRARIES ff_alignments)
endforeach()

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS profiles/built_in_profiles.toml)
file(READ profiles/built_in_profiles.toml profile_text)
file(CONFIGURE OUTPUT built_in_profiles.cc @ONLY CONTENT [[
namespace flockfork {
extern const char* const kBuiltInProfileText = R"toml(@profile_text@)toml";
}
]])
flockfork_list_sources(sources test_sources
  EXCLUDE alignments compression duplicates encoder lanes reads reference)
flockfork_add_library(genomics
  SOURCES ${sources} ${CMAKE_CURRENT_BINARY_DIR}/built_in_profiles.cc
  LIBRARIES absl::time ff_alignments ff_config ff_map_proto ff_output ff_process)

# The only target that links htslib.
file(GLOB encoder_sources CONFIGURE_DEPENDS encoder/*.cc)
add_executable(flockfork-encode ${encoder_sources})
target_include_directories(flockfork-encode SYSTEM PRIVATE ${HTSLIB_INCLUDE_DIRECTORY})
target_link_libraries(flockfork-encode PRIVATE absl::flat_hash_map ff_alignments ${HTSLIB_LIBRARY})
flockfork_install_target(flockfork-encode)

flockfork_add_test(genomics SOURCES ${test_sources} LIBRARIES ff_genomics ZLIB::ZLIB)
if(TARGET genomics_test)
  add_dependencies(genomics_test flockfork-encode)
endif()
