add_custom_target(play_tests ALL DEPENDS nimbara)
add_test(NAME PlayTest.PlaysInChromium COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh)
set_tests_properties(PlayTest.PlaysInChromium PROPERTIES LABELS play TIMEOUT 900 PROCESSORS 2 COST 120
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)
