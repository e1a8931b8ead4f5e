ccr_library(ccr_peers SOURCES peers.cpp pulses.cpp LINKS ccr_net ccr_protocol)
