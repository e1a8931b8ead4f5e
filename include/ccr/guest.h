/* The interface between a guest and ccr.
 *
 * A guest is a single-threaded C or C++ program without a main. Its globals, its statics and all that it
 * gets from malloc or new are its state, which sits at the same addresses after a failover. Checkpoints are
 * taken between callbacks. */
#ifndef CCR_GUEST_H
#define CCR_GUEST_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef uint64_t ccr_conn; /* unique for the workload's whole life */

/* The guest defines these. Only ccr_on_data is required. */
void ccr_on_start(int argc, char** argv); /* once in the workload's life, never again after a failover */
void ccr_on_open(ccr_conn conn);
void ccr_on_data(ccr_conn conn, const void* data, size_t size); /* a byte stream: any split may arrive */
void ccr_on_close(ccr_conn conn);
void ccr_on_timer(void);
/* For `ccr upgrade`. The old program writes its state out, and changes none of it. The new one reads it back
 * in place of ccr_on_start, or exits to refuse. */
void ccr_on_save(void);
void ccr_on_load(int argc, char** argv);
/* Optional, and tried before those two: the new program keeps the old heap as it is, which takes no time. The
 * old one saves its pointers into the heap, and something that names their layout. The new one reads them
 * into its globals, and may not follow them yet, or exits to have the state converted. The heap must hold no
 * pointer to code, constants or globals, so no object with a virtual function. */
void ccr_on_save_roots(void);
void ccr_on_load_roots(int argc, char** argv);
/* The state is older than replies that clients may hold: it came from a backup, or from a forced recovery. It
 * is called once for that, before any client or the timer is served. */
void ccr_on_restore(void);

/* The guest calls these. */
void ccr_send(ccr_conn conn, const void* data, size_t size); /* held until its epoch is acknowledged */
void ccr_close(ccr_conn conn);                               /* after all that was sent */
void ccr_set_timer(uint64_t after_ns); /* one shot; replaces the last; survives failover */
uint64_t ccr_now_ns(void);             /* Unix time; never goes back, even across failover */
void ccr_store(void* to, const void* from, size_t size); /* memmove into state; never needed, only faster */
void ccr_save(const void* data,
              size_t size);               /* only in ccr_on_save; appends to a stream, and needs no heap */
size_t ccr_load(void* data, size_t size); /* only in ccr_on_load; short only at the stream's end */
/* The client's "ADDRESS:PORT", through ccr_on_close and also after a failover. It lasts for the callback. It
 * is empty for any other id, and if the gateway is from before 0.4. */
const char* ccr_peer(ccr_conn conn);

/* A guest that uses any of these three needs ccr 0.5 on every host and gateway. */
/* Dials "HOST:PORT", which --connect must list, once this epoch is acknowledged. ccr_on_open follows if it
 * connects, and ccr_on_close in any case. What is sent before then waits. */
ccr_conn ccr_connect(const char* address);
uint16_t ccr_port(ccr_conn conn); /* the port that the client dialled; 0 for an outbound connection */
/* As ccr_send to each, but up to 48 KiB are replicated once for each gateway, and not for each connection. */
void ccr_send_many(const ccr_conn* conns, size_t count, const void* data, size_t size);

/* Sends a UDP datagram of up to 65000 bytes once this epoch is acknowledged: to "IP:PORT" as --publish lists
 * it, or with NULL to each of those. Any other is dropped, and a failover may drop a few. */
void ccr_publish(const char* address, const void* data, size_t size);

#ifdef __cplusplus
}
#endif

#endif
