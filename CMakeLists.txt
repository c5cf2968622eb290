cmake_minimum_required(VERSION 3.25)
project(nimbara VERSION 0.6.0 LANGUAGES CXX)

include(cmake/settings.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/unity.cmake)
include(cmake/targets.cmake)

foreach(directory src sdk/cpp sdk/c sdk/typescript tools bench)
  add_subdirectory(${directory})
endforeach()
include(cmake/install_sdk.cmake)

enable_testing()
add_subdirectory(tests)
