file(GLOB sources CONFIGURE_DEPENDS *.cpp)
nimbara_add_executable(nimbara ${sources})
target_link_libraries(nimbara PRIVATE nimbara_bench_world nimbara_gateway nimbara_map nimbara_monitoring nimbara_simulation
                                      nimbara_backup nimbara_import nimbara_export nimbara_console nimbara_log nimbara_login nimbara_level nimbara_voice nimbara_world nimbara_world_test)
