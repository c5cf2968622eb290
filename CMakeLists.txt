cmake_minimum_required(VERSION 3.25)
project(nimbara VERSION 0.4.0 LANGUAGES CXX)

include(cmake/settings.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

foreach(directory
    src/core src/protocol src/net src/storage src/raft src/authority src/coordinator src/game src/level
    src/auth src/script src/world src/log src/simulation src/gateway sdk/cpp sdk/c sdk/typescript
    src/launcher src/http src/map src/monitoring src/history src/backup src/console bench src/cli)
  add_subdirectory(${directory})
endforeach()
include(cmake/install_sdk.cmake)

enable_testing()
file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
foreach(test_list ${test_lists})
  get_filename_component(directory ${test_list} DIRECTORY)
  add_subdirectory(${directory})
endforeach()
