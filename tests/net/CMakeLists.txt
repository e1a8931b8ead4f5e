ccr_test(net_test SOURCES beats_test.cpp cipher_test.cpp datagrams_test.cpp format_test.cpp link_test.cpp local_link_test.cpp loop_test.cpp pollers_test.cpp
         records_test.cpp refusals_test.cpp resolver_test.cpp server_test.cpp socket_test.cpp tally_test.cpp LINKS ccr_peers)
target_link_options(net_test PRIVATE LINKER:--wrap=getaddrinfo)
