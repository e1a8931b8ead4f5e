ccr_library(ccr_peers SOURCES beats.cpp local_link.cpp local_network.cpp path_probe.cpp peers.cpp prober.cpp pulses.cpp train.cpp LINKS ccr_net ccr_protocol)
