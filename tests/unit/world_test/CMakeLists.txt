nimbara_add_tests(world_test nimbara_world_test)
add_test(NAME example_city_scripts COMMAND nimbara test ${CMAKE_SOURCE_DIR}/examples/city)
set_tests_properties(example_city_scripts PROPERTIES LABELS world_test)
