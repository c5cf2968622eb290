nimbara_add_tests(level nimbara_level nimbara_launcher)
target_sources(level_tests PRIVATE ../../system/process/command_runner.cpp)
add_dependencies(level_tests nimbara)
target_compile_definitions(level_tests PRIVATE NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>")
