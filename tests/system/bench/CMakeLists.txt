nimbara_add_tests(bench nimbara_log nimbara_bench_remote nimbara_simulation nimbara_test_support
                  PROPERTIES PROCESSORS 2)
target_sources(bench_tests PRIVATE ../process/logger_environment.cpp)
target_compile_definitions(bench_tests PRIVATE SCENARIO_DIRECTORY="${CMAKE_SOURCE_DIR}/scenarios"
                                               NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>")
add_dependencies(bench_tests nimbara)

add_test(NAME RehearsalTest.RunsOneScriptPerMachine
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/rehearsal_script_test.js $<TARGET_FILE:nimbara>)
set_tests_properties(RehearsalTest.RunsOneScriptPerMachine PROPERTIES LABELS bench TIMEOUT 300 PROCESSORS 2)
