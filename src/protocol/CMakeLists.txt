nimbara_add_library(protocol RECURSIVE nimbara_core protobuf::libprotobuf)

file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_directory ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
foreach(schema ${schemas})
  get_filename_component(name ${schema} NAME_WE)
  set(prefix ${generated_directory}/protocol/${name})
  add_custom_command(
    OUTPUT ${prefix}.pb.cc ${prefix}.pb.h
    COMMAND protobuf::protoc --proto_path=${CMAKE_SOURCE_DIR}/src
            --cpp_out=${generated_directory} ${schema}
    DEPENDS ${schema})
  list(APPEND generated_sources ${prefix}.pb.cc)
endforeach()
add_custom_target(nimbara_schemas DEPENDS ${generated_sources})
add_dependencies(nimbara_protocol nimbara_schemas)
target_sources(nimbara_protocol PRIVATE ${generated_sources})
target_include_directories(nimbara_protocol SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
