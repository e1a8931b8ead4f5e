ccr_library(tcp_stand_in SOURCES stand_in.cpp LINKS ccr_protocol)
