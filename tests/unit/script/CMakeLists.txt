nimbara_add_tests(script nimbara_script)
target_compile_definitions(script_tests PRIVATE
                           ANNOTATIONS_PATH="${CMAKE_SOURCE_DIR}/sdk/lua/nimbara.lua")
