file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(nimbara ${sources})
nimbara_reuse_headers(nimbara library_headers)
target_link_libraries(nimbara PRIVATE nimbara_bench_remote nimbara_gateway nimbara_map nimbara_monitoring nimbara_simulation
                                      nimbara_backup nimbara_console nimbara_log nimbara_level nimbara_world CLI11::CLI11)
# jemalloc halves the time spent in malloc and free (journal/transport.md). A sanitizer has its own.
if(NOT NIMBARA_SANITIZERS)
  target_link_libraries(nimbara PRIVATE ${JEMALLOC_LIBRARY})
endif()
# Otherwise initializers and cold code lie between the hot functions, and a start touches every page.
target_link_options(nimbara PRIVATE LINKER:-z,keep-text-section-prefix LINKER:--gc-sections)
# The packages put their libraries there. Unlike RUNPATH, RPATH also serves indirect dependencies.
target_link_options(nimbara PRIVATE LINKER:--disable-new-dtags)
set_property(TARGET nimbara PROPERTY BUILD_RPATH "$ORIGIN/../lib/nimbara")
target_compile_definitions(nimbara PRIVATE NIMBARA_VERSION="${PROJECT_VERSION}")
set_target_properties(nimbara PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
