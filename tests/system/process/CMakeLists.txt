nimbara_add_tests(process nimbara_backup nimbara_bench_remote nimbara_console nimbara_launcher
                  nimbara_gateway nlohmann_json::nlohmann_json PROPERTIES PROCESSORS 2)
target_sources(process_tests PRIVATE ../../simulator/simulated_player.cpp
               ../../simulator/world_builder.cpp)
add_dependencies(process_tests nimbara)
target_compile_definitions(process_tests PRIVATE NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>"
                           NIMBARA_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}")
