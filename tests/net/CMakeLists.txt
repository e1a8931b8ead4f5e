ccr_test(net_test SOURCES datagrams_test.cpp format_test.cpp link_test.cpp loop_test.cpp server_test.cpp socket_test.cpp
         LINKS ccr_peers)
