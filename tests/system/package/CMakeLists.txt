# Nobody ships a sanitized binary, and packing one takes minutes.
if(NIMBARA_SANITIZERS)
  return()
endif()

nimbara_add_tests(package nimbara_launcher nlohmann_json::nlohmann_json PROPERTIES PROCESSORS 2 COST 75)
target_sources(package_tests PRIVATE ../process/command_runner.cpp)
add_dependencies(package_tests nimbara)
target_compile_definitions(package_tests PRIVATE NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>"
                           UNPACK_SCRIPT="${CMAKE_CURRENT_SOURCE_DIR}/unpack_packages.sh")

add_test(NAME PackageTest.ReclaimHook COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/reclaim_hook.test.js)
set_tests_properties(PackageTest.ReclaimHook PROPERTIES LABELS package TIMEOUT 900)

add_test(NAME PackageTest.Alerts COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_alerts.sh promtool)
set_tests_properties(PackageTest.Alerts PROPERTIES LABELS package TIMEOUT 900)
