add_custom_target(play_tests ALL DEPENDS nimbara)
add_test(NAME PlayTest.PlaysInChromium COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh play_test.js)
add_test(NAME PlayTest.PlaysOnLevels COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh level_test.js)
add_test(NAME PlayTest.PlaysInADeployedCity COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh deployed_test.js)
add_test(NAME PlayTest.PlaysTheExampleCity COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh example_test.js)
add_test(NAME PlayTest.LogsInWithDiscord COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh login_test.js)
add_test(NAME PlayTest.HearsAnotherPlayer COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh voice_test.js)
set_tests_properties(PlayTest.PlaysInChromium PlayTest.PlaysOnLevels PlayTest.PlaysInADeployedCity
                     PlayTest.PlaysTheExampleCity PlayTest.LogsInWithDiscord PlayTest.HearsAnotherPlayer
                     PROPERTIES LABELS play TIMEOUT 900 PROCESSORS 2 COST 120
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)
add_test(NAME PlayTest.BuffersJitter COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/jitter_buffer_test.js)
set_tests_properties(PlayTest.BuffersJitter PROPERTIES LABELS play)
