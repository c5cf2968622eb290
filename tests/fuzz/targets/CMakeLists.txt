nimbara_add_library(fuzz_targets nimbara_backup nimbara_import nimbara_world nimbara_gateway_test_support
                    nimbara_bench_scenario nimbara_level nimbara_log nimbara_login nimbara_voice GTest::gmock)
target_compile_definitions(nimbara_fuzz_targets PRIVATE
                           NIMBARA_SCENARIO_DIRECTORY="${CMAKE_SOURCE_DIR}/scenarios")
