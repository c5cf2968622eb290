nimbara_add_tests(c_interface nimbara_c)
target_include_directories(c_interface_tests PRIVATE ${CMAKE_SOURCE_DIR})
# It links only the C library, as a program of a user does, and the precompiled headers need fmt.
set_target_properties(c_interface_tests PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
