# Most of a file's compile time is spent in these headers (journal/source-layout.md). Of the
# project's headers only the generated ones are precompiled, so an edit of another rebuilds only the
# files that include it.
file(GLOB generated_headers CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR}/src src/protocol/*.proto)
list(FILTER generated_headers EXCLUDE REGEX "^protocol/voice")  # Few files include them.
list(TRANSFORM generated_headers REPLACE "(.*)\\.proto$" "<\\1.pb.h>")
set(library_headers <algorithm> <chrono> <deque> <filesystem> <fstream> <functional> <future> <map>
    <random> <ranges> <set> <span> <variant> <boost/container/small_vector.hpp>
    <boost/unordered/unordered_flat_map.hpp> <boost/unordered/unordered_flat_set.hpp>
    <spdlog/spdlog.h> <google/protobuf/extension_set.h> <google/protobuf/generated_message_bases.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/map_field_inl.h>
    ${generated_headers})
set(test_headers ${library_headers} <gmock/gmock.h>)

set(empty_source ${CMAKE_BINARY_DIR}/empty.cpp)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")
foreach(header_set library_headers test_headers)
  add_library(nimbara_${header_set} OBJECT ${empty_source})
  target_link_libraries(nimbara_${header_set} PRIVATE Boost::headers spdlog::spdlog protobuf::libprotobuf)
  target_precompile_headers(nimbara_${header_set} PRIVATE ${${header_set}})
  target_include_directories(nimbara_${header_set} SYSTEM PRIVATE ${CMAKE_BINARY_DIR}/generated)
  add_dependencies(nimbara_${header_set} nimbara_schemas)
  # No two compilations of a header give the same bytes, and ccache hashes them for every object. With
  # the lock, the second of two concurrent checkouts gets the first one's result, and so its objects.
  if(ccache_program)
    get_filename_component(build_name ${CMAKE_BINARY_DIR} NAME)
    set_property(TARGET nimbara_${header_set} PROPERTY CXX_COMPILER_LAUNCHER
                 flock ${ccache_directory}/nimbara_${build_name}_${header_set}.flock
                 ${CMAKE_CURRENT_LIST_DIR}/precompile_header.sh ${CMAKE_CXX_COMPILER_LAUNCHER})
  endif()
endforeach()
target_link_libraries(nimbara_test_headers PRIVATE GTest::gmock)

# `header_set` is library_headers or test_headers.
function(nimbara_reuse_headers target header_set)
  target_precompile_headers(${target} REUSE_FROM nimbara_${header_set})
endfunction()
