add_custom_target(login_service_tests ALL DEPENDS nimbara nimbara_typescript)
file(GLOB test_files CONFIGURE_DEPENDS *_test.js)
foreach(test_file ${test_files})
  get_filename_component(name ${test_file} NAME_WE)
  add_test(NAME LoginServiceTest.${name} COMMAND node ${test_file})
  set_tests_properties(LoginServiceTest.${name} PROPERTIES LABELS login_service TIMEOUT 900 PROCESSORS 2 COST 60
                       ENVIRONMENT "NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>;NIMBARA_SANITIZERS=$<JOIN:${NIMBARA_SANITIZERS},+>")
endforeach()
