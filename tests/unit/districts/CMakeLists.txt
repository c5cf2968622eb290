nimbara_add_tests(districts nimbara_log nimbara_simulation nimbara_test_support nimbara_gateway
                  nimbara_client)
set_source_files_properties(
  script_fuzz_test.cpp PROPERTIES COMPILE_DEFINITIONS
                                  SCRIPT_FUZZ_PATH="${CMAKE_CURRENT_SOURCE_DIR}/script_fuzz.lua")
