nimbara_add_library(objects nimbara_core nimbara_protocol ${ZSTD_LIBRARY})
