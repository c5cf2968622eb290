nimbara_add_tests(launcher nimbara_launcher)
target_sources(launcher_tests PRIVATE ../process/logger_environment.cpp)
