# Each NAME.proto becomes the library ff_NAME_proto, included as "proto/NAME.pb.h". A file that
# defines a service also yields "proto/NAME.grpc.pb.h" and links gRPC.
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${proto_files})

foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM name)
  set(stem ${generated_directory}/proto/${name})
  set(outputs ${stem}.pb.cc ${stem}.pb.h)
  set(arguments --cpp_out=${generated_directory})

  file(STRINGS ${proto_file} libraries REGEX "^import \"proto/")
  list(TRANSFORM libraries REPLACE "^import \"proto/([a-z_]+).*" "ff_\\1_proto")

  file(STRINGS ${proto_file} services REGEX "^service ")
  if(services)
    list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
    list(APPEND arguments
      --grpc_out=${generated_directory} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN})
    list(APPEND libraries PkgConfig::grpc)
  endif()

  add_custom_command(OUTPUT ${outputs}
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR} ${arguments} ${proto_file}
    DEPENDS ${proto_file})
  add_library(ff_${name}_proto STATIC ${outputs})
  target_include_directories(ff_${name}_proto SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(ff_${name}_proto PUBLIC protobuf::libprotobuf ${libraries})
endforeach()
