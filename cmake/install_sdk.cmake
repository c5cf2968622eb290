# The component "sdk": the C++ and C clients, as the CMake package nimbara.
include(CMakePackageConfigHelpers)

set(sdk_component COMPONENT sdk EXCLUDE_FROM_ALL)
set(package_directory lib/cmake/nimbara)
set_target_properties(nimbara_client PROPERTIES EXPORT_NAME client)
install(TARGETS nimbara_client nimbara_core nimbara_net nimbara_protocol EXPORT cpp_targets
        ARCHIVE DESTINATION lib ${sdk_component} INCLUDES DESTINATION include include/nimbara)
install(TARGETS nimbara_c EXPORT c_targets
        LIBRARY DESTINATION lib ${sdk_component} INCLUDES DESTINATION include)
foreach(export_set c_targets cpp_targets)
  install(EXPORT ${export_set} NAMESPACE nimbara:: DESTINATION ${package_directory} ${sdk_component})
endforeach()
target_compile_features(nimbara_client INTERFACE cxx_std_20)

install(FILES sdk/c/nimbara.h sdk/cpp/client.h sdk/cpp/client_state.h sdk/cpp/combat.h
              sdk/cpp/socket_client.h sdk/cpp/voice_client.h
        DESTINATION include/nimbara ${sdk_component})
install(DIRECTORY src/core src/net src/protocol ${CMAKE_BINARY_DIR}/generated/protocol
        DESTINATION include/nimbara ${sdk_component} FILES_MATCHING PATTERN *.h PATTERN *.proto)

write_basic_package_version_file(nimbara-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/nimbara-config.cmake ${CMAKE_BINARY_DIR}/nimbara-config-version.cmake
        DESTINATION ${package_directory} ${sdk_component})
