add_custom_target(typescript_tests ALL DEPENDS nimbara nimbara_typescript)
file(GLOB test_files CONFIGURE_DEPENDS *_test.js)
if(NIMBARA_SANITIZERS) # These two test the packages; see tests/system/package.
  list(FILTER test_files EXCLUDE REGEX "/(package|tutorial)_test.js$")
endif()
foreach(test_file ${test_files})
  get_filename_component(name ${test_file} NAME_WE)
  add_test(NAME TypeScriptTest.${name} COMMAND node ${test_file})
  set_tests_properties(TypeScriptTest.${name} PROPERTIES LABELS typescript TIMEOUT 900 PROCESSORS 2
                       COST 20 ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)
endforeach()
