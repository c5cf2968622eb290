# Adds the client's schemas to nimbara_c under another package and path. libprotobuf aborts if a file
# or message name is registered twice, and the program may have its own copy, as nimbara::client does.
set(schema_directory ${CMAKE_CURRENT_BINARY_DIR}/generated)
set(header_directory ${CMAKE_CURRENT_BINARY_DIR}/forwarding_headers)
foreach(name client content game object value voice)
  set(schema ${CMAKE_SOURCE_DIR}/src/protocol/${name}.proto)
  set(prefix ${schema_directory}/nimbara_c/${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${schema})
  file(READ ${schema} text)
  string(REPLACE "package nimbara.proto" "package nimbara.c_proto" text "${text}")
  string(REPLACE "import \"protocol/" "import \"nimbara_c/" text "${text}")
  file(CONFIGURE OUTPUT ${prefix}.proto CONTENT "@text@" @ONLY)
  file(CONFIGURE OUTPUT ${header_directory}/protocol/${name}.pb.h CONTENT
       "#include \"nimbara_c/@name@.pb.h\"\nnamespace nimbara { namespace proto = c_proto; }\n" @ONLY)
  list(APPEND private_schemas ${prefix}.proto)
  list(APPEND generated_files ${prefix}.pb.cc ${prefix}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --proto_path=${schema_directory} --cpp_out=${schema_directory} ${private_schemas}
  DEPENDS ${private_schemas})
target_sources(nimbara_c PRIVATE ${generated_files})
target_include_directories(nimbara_c SYSTEM PRIVATE ${header_directory} ${schema_directory})
# clang-tidy needs the headers.
add_custom_target(nimbara_c_schemas DEPENDS ${generated_files})
add_dependencies(nimbara_c nimbara_c_schemas)
