nimbara_add_tests(restore nimbara_backup)
target_sources(restore_tests PRIVATE ../process/command_runner.cpp)
add_dependencies(restore_tests nimbara)
target_compile_definitions(restore_tests PRIVATE NIMBARA_EXECUTABLE="$<TARGET_FILE:nimbara>")
