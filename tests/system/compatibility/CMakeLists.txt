nimbara_add_tests(compatibility nimbara_backup nimbara_console nimbara_launcher nimbara_log
                  nlohmann_json::nlohmann_json)
target_sources(compatibility_tests PRIVATE ../process/command_runner.cpp)
add_dependencies(compatibility_tests nimbara)
target_compile_definitions(compatibility_tests PRIVATE NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>"
                           FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
