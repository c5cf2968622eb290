nimbara_add_tests(console nimbara_backup nimbara_console)
add_dependencies(console_tests nimbara nimbara_typescript)
file(GLOB test_files CONFIGURE_DEPENDS *_test.js)
foreach(test_file ${test_files})
  get_filename_component(name ${test_file} NAME_WE)
  add_test(NAME ConsoleTest.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh ${test_file})
  set_tests_properties(ConsoleTest.${name} PROPERTIES LABELS console TIMEOUT 900 PROCESSORS 2
                       ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)
endforeach()
