nimbara_add_tests(sdk nimbara_client nlohmann_json::nlohmann_json)
target_compile_definitions(sdk_tests PRIVATE NIMBARA_VECTOR_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/vectors")
add_dependencies(sdk_tests nimbara nimbara_c)

add_test(NAME SdkTest.InstallsForAnotherProject
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/install_test.js ${CMAKE_BINARY_DIR} ${NIMBARA_SANITIZERS})
set_tests_properties(SdkTest.InstallsForAnotherProject PROPERTIES LABELS sdk TIMEOUT 900 PROCESSORS 2
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_executable(cpp_echo_client values/cpp_echo_client.cpp)
target_link_libraries(cpp_echo_client PRIVATE nimbara_client)
add_executable(c_echo_client values/c_echo_client.cpp)
target_link_libraries(c_echo_client PRIVATE nimbara_c)
target_include_directories(c_echo_client PRIVATE ${CMAKE_SOURCE_DIR})
add_dependencies(sdk_tests cpp_echo_client c_echo_client nimbara_typescript)
add_test(NAME SdkTest.ValuesSurviveARoundTrip
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/values/round_trip_test.js
                 $<TARGET_FILE:cpp_echo_client> $<TARGET_FILE:c_echo_client>)
set_tests_properties(SdkTest.ValuesSurviveARoundTrip PROPERTIES LABELS sdk TIMEOUT 900 PROCESSORS 2
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_executable(c_motion_client motion/c_motion_client.cpp)
target_link_libraries(c_motion_client PRIVATE nimbara_c)
target_include_directories(c_motion_client PRIVATE ${CMAKE_SOURCE_DIR})
add_dependencies(sdk_tests c_motion_client)
add_test(NAME SdkTest.CorrectsAndInterpolates
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/motion/c_motion_test.js $<TARGET_FILE:c_motion_client>)
set_tests_properties(SdkTest.CorrectsAndInterpolates PROPERTIES LABELS sdk TIMEOUT 900 PROCESSORS 2
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_executable(c_combat_client motion/c_combat_client.cpp)
target_link_libraries(c_combat_client PRIVATE nimbara_c)
target_include_directories(c_combat_client PRIVATE ${CMAKE_SOURCE_DIR})
add_dependencies(sdk_tests c_combat_client)
add_test(NAME SdkTest.JumpsAndShoots
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/motion/c_combat_test.js $<TARGET_FILE:c_combat_client>)
set_tests_properties(SdkTest.JumpsAndShoots PROPERTIES LABELS sdk TIMEOUT 900 PROCESSORS 2
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_executable(c_character_client users/c_character_client.cpp)
target_link_libraries(c_character_client PRIVATE nimbara_c)
target_include_directories(c_character_client PRIVATE ${CMAKE_SOURCE_DIR})
add_dependencies(sdk_tests c_character_client)
add_test(NAME SdkTest.LoginQueue
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/users/queue_test.js $<TARGET_FILE:c_character_client>)
set_tests_properties(SdkTest.LoginQueue PROPERTIES LABELS sdk TIMEOUT 900 PROCESSORS 2
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_executable(c_voice_client users/c_voice_client.cpp)
target_link_libraries(c_voice_client PRIVATE nimbara_c)
target_include_directories(c_voice_client PRIVATE ${CMAKE_SOURCE_DIR})
add_dependencies(sdk_tests c_voice_client)
add_test(NAME SdkTest.CarriesVoice
         COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/users/c_voice_test.js $<TARGET_FILE:c_voice_client>)
set_tests_properties(SdkTest.CarriesVoice PROPERTIES LABELS sdk TIMEOUT 900 PROCESSORS 2
                     ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_test(NAME SdkTest.EventTypesAreDistinct COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/c_header_test.js)
set_tests_properties(SdkTest.EventTypesAreDistinct PROPERTIES LABELS sdk)
