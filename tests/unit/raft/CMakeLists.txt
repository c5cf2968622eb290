nimbara_add_tests(raft nimbara_raft)
