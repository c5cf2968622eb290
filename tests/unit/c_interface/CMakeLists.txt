nimbara_add_tests(c_interface nimbara_c)
target_include_directories(c_interface_tests PRIVATE ${CMAKE_SOURCE_DIR})
