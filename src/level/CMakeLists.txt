nimbara_add_library(level nimbara_assets nimbara_core nimbara_storage nlohmann_json::nlohmann_json
                    OpenSSL::Crypto glm::glm ${RECAST_LIBRARY} ${DETOUR_LIBRARY} ${ZSTD_LIBRARY})
# A fused multiply-add would make the collision triangles depend on the processor type.
target_compile_options(nimbara_level PRIVATE -ffp-contract=off)
