nimbara_add_library(physics nimbara_core nimbara_level glm::glm)
# A fused multiply-add would make a step depend on the processor type.
target_compile_options(nimbara_physics PRIVATE -ffp-contract=off)
