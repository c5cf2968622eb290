# Most of a file's compile time is spent in these headers (journal/source-layout.md). No project
# header is precompiled, so an edit rebuilds only the files that include it.
set(library_headers <algorithm> <chrono> <deque> <filesystem> <functional> <map> <random> <ranges>
    <set> <variant> <boost/unordered/unordered_flat_map.hpp> <boost/unordered/unordered_flat_set.hpp>
    <spdlog/spdlog.h> <google/protobuf/extension_set.h> <google/protobuf/generated_message_bases.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/map_field_inl.h>)
set(test_headers ${library_headers} <gmock/gmock.h>)

set(empty_source ${CMAKE_BINARY_DIR}/empty.cpp)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")
foreach(header_set library_headers test_headers)
  add_library(nimbara_${header_set} OBJECT ${empty_source})
  target_link_libraries(nimbara_${header_set} PRIVATE Boost::headers spdlog::spdlog protobuf::libprotobuf)
  target_precompile_headers(nimbara_${header_set} PRIVATE ${${header_set}})
endforeach()
target_link_libraries(nimbara_test_headers PRIVATE GTest::gmock)

# `header_set` is library_headers or test_headers.
function(nimbara_reuse_headers target header_set)
  target_precompile_headers(${target} REUSE_FROM nimbara_${header_set})
endfunction()
