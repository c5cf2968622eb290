nimbara_add_tests(level nimbara_level nimbara_launcher)
target_sources(level_tests PRIVATE ../../system/process/command_runner.cpp)
add_dependencies(level_tests nimbara)
target_compile_definitions(level_tests PRIVATE NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>")
# RecastAlloc.h includes its neighbours without their directory.
find_path(RECAST_INCLUDE_DIRECTORY RecastAlloc.h PATH_SUFFIXES recastnavigation REQUIRED)
target_include_directories(level_tests SYSTEM PRIVATE ${RECAST_INCLUDE_DIRECTORY})
