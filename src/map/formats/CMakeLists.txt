# scripts/install-dependencies.sh unpacks the headers, and installs no link named libhts.so.
find_path(HTSLIB_INCLUDE_DIRECTORY htslib/sam.h PATH_SUFFIXES flockfork-htslib REQUIRED)
find_library(HTSLIB_LIBRARY NAMES hts libhts.so.3 REQUIRED)

flockfork_add_library(map_formats
  SOURCES bam_lane.cc encoder_process.cc encoding_request.cc output_encoding.cc
    encoder_files.cc read_extraction.cc read_group.cc task_header.cc
  LIBRARIES ff_map_common)

# The only target that links htslib.
add_executable(flockfork-encode
  encoder/fastq_writer.cc encoder/main.cc encoder/sam_encoder.cc ../output/output_merger.cc)
target_include_directories(flockfork-encode SYSTEM PRIVATE ${HTSLIB_INCLUDE_DIRECTORY})
target_link_libraries(flockfork-encode PRIVATE ff_map_formats ${HTSLIB_LIBRARY})
flockfork_install_target(flockfork-encode)

flockfork_add_test(map_formats SOURCES output_encoding_test.cc LIBRARIES ff_map_formats)
if(TARGET map_formats_test)
  target_compile_definitions(map_formats_test PRIVATE ENCODER_PATH="$<TARGET_FILE:flockfork-encode>")
  add_dependencies(map_formats_test flockfork-encode)
endif()
