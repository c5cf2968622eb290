include(GoogleTest)

# Builds the .cpp files of the current directory as the static library nimbara_<name>. The remaining
# arguments are its dependencies, and optionally RECURSIVE, which adds the subdirectories.
function(nimbara_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument RECURSIVE "" "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(argument_RECURSIVE)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  endif()
  add_library(nimbara_${name} STATIC ${sources})
  nimbara_reuse_headers(nimbara_${name} library_headers)
  nimbara_enable_unity(nimbara_${name})
  target_link_libraries(nimbara_${name} PUBLIC ${argument_UNPARSED_ARGUMENTS})
endfunction()

# Builds an executable that the packages contain. The remaining arguments are its sources.
function(nimbara_add_executable name)
  add_executable(${name} ${ARGN})
  nimbara_reuse_headers(${name} library_headers)
  nimbara_enable_unity(${name})
  target_link_libraries(${name} PRIVATE CLI11::CLI11)
  # jemalloc halves the time spent in malloc and free (journal/transport.md). A sanitizer has its own.
  if(NOT NIMBARA_SANITIZERS)
    target_link_libraries(${name} PRIVATE ${JEMALLOC_LIBRARY})
  endif()
  # Otherwise initializers and cold code lie between the hot functions, and a start touches every page.
  target_link_options(${name} PRIVATE LINKER:-z,keep-text-section-prefix LINKER:--gc-sections)
  # The packages put their libraries there. Unlike RUNPATH, RPATH also serves indirect dependencies.
  target_link_options(${name} PRIVATE LINKER:--disable-new-dtags)
  set_property(TARGET ${name} PROPERTY BUILD_RPATH "$ORIGIN/../lib/nimbara")
  target_compile_definitions(${name} PRIVATE NIMBARA_VERSION="${PROJECT_VERSION}")
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
endfunction()

# Builds the .cpp files of the current directory as the GoogleTest program <name>_tests.
# The remaining arguments are its dependencies, then optionally PROPERTIES and ctest properties.
# The directory's test_properties.cmake, if any, sets those of single tests.
function(nimbara_add_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" PROPERTIES)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  nimbara_reuse_headers(${name}_tests test_headers)
  nimbara_enable_unity(${name}_tests)
  target_link_libraries(${name}_tests PRIVATE ${argument_UNPARSED_ARGUMENTS} GTest::gmock_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name} TIMEOUT 900 ${argument_PROPERTIES})
  file(GLOB property_file CONFIGURE_DEPENDS test_properties.cmake)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${property_file})
endfunction()

# Adds each subdirectory that has a CMakeLists.txt.
function(nimbara_add_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Adds the subdirectories, and nimbara_<name>, which links their nimbara_<name>_<subdirectory>.
function(nimbara_add_library_group name)
  nimbara_add_subdirectories()
  get_directory_property(libraries SUBDIRECTORIES)
  list(TRANSFORM libraries REPLACE ".*/" nimbara_${name}_)
  add_library(nimbara_${name} INTERFACE)
  target_link_libraries(nimbara_${name} INTERFACE ${libraries})
endfunction()
