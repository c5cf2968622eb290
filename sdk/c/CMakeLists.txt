# A shared library may contain these static ones. Without interposition their code is as fast as in
# an executable.
foreach(library nimbara_client nimbara_core nimbara_net nimbara_protocol)
  set_target_properties(${library} PROPERTIES POSITION_INDEPENDENT_CODE ON DISABLE_PRECOMPILE_HEADERS ON)
  target_compile_options(${library} PRIVATE -fno-semantic-interposition)
endforeach()

# It compiles the C++ client again, against its own copy of the schemas.
file(GLOB client_sources CONFIGURE_DEPENDS ../cpp/*.cpp)
add_library(nimbara_c SHARED nimbara.cpp update_collector.cpp ${client_sources}
            ../../src/protocol/codec/client_rows.cpp ../../src/protocol/codec/conversions.cpp
            ../../src/protocol/codec/instance_ids.cpp ../../src/protocol/codec/posture.cpp
            ../../src/protocol/codec/state_patch.cpp ../../src/protocol/codec/view_sections.cpp)
include(private_schemas.cmake)
nimbara_enable_unity(nimbara_c)
target_include_directories(nimbara_c PRIVATE ../cpp)
target_compile_options(nimbara_c PRIVATE -fno-semantic-interposition)
target_link_libraries(nimbara_c PRIVATE nimbara_net protobuf::libprotobuf)
if(NOT NIMBARA_SANITIZERS)
  target_link_options(nimbara_c PRIVATE LINKER:--no-undefined)
endif()
target_link_options(nimbara_c PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(nimbara_c PROPERTIES OUTPUT_NAME nimbara SOVERSION 1 EXPORT_NAME c)
# libprotobuf aborts if a schema is registered twice, as it would be after dlclose and dlopen.
target_link_options(nimbara_c PRIVATE LINKER:-z,nodelete)
