nimbara_add_library(assets nimbara_core nimbara_protocol OpenSSL::Crypto)
