nimbara_add_library(game nimbara_authority OpenSSL::Crypto)
