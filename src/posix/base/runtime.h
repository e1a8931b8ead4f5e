// What the layer needs of the guest runtime, beyond <ccr/guest.h> and guest/system.h. It keeps the runtime's
// inline code out of instrumented files.
#pragma once

#include "guest/system.h"
#include "posix/base/scratch.h"

namespace ccr::posix::runtime {

// These use the heap itself, since a program's own malloc may be the one that is calling. Null if it is full.
void* allocate(size_t size);
void* allocate_pages(size_t size);  // of zeros
void release(void* memory);
// These take what allocate_pages gave. After the first, the pages beyond `size` count as given by themselves.
void split_pages(uintptr_t first, size_t size);
bool resize_pages(uintptr_t first, size_t size);  // in place; added pages may hold anything

bool is_state(uintptr_t address, size_t size = 1);
bool is_zero_page(uintptr_t page);                // gives a hole no memory,
void zero_pages(uintptr_t first, size_t size);    // and neither does this
size_t count_leading_zero_pages(ByteView pages);  // nor this
inline size_t heap_bytes() { return guest::shared().setup.heap_bytes; }
size_t free_bytes();
void show_refusal(size_t size);  // of memory for which the heap was not even asked
PageNumber page_count();         // of the image
PageNumber page_of(const void* address);
void shut_pages(channel::PageRun run);  // that are newly forbidden
void for_each_free_run(void (*visit)(channel::PageRun));

// The lines that instrumented code may write without another check. The view is of the scratch.
std::span<const uintptr_t> checked_lines();
void check_lines_again(std::span<const uintptr_t> lines);

void prepare();  // before all else here; maps the scratch
[[noreturn]] void start();
inline bool is_starting() { return guest::shared().status.ready.load() == 0; }
long protect_while_starting(uintptr_t first, size_t size, int protection);
ByteView lent_files();  // a bundle, while it starts

bool is_timer_set();
bool has_input();  // the event that is being handled counts
enum class Waiting : uint8_t { kNothing, kOther, kClient };
Waiting later_input();  // behind that event
// Places in this process's input. The first is behind the event that is being handled.
uint64_t end_of_taken_input();
uint64_t end_of_arrived_input();
void for_each_later_sender(void (*visit)(ConnectionId));
bool is_epoch_wanted();
uint64_t written_pages();     // changes when this epoch first writes a page, or a line while it logs those
void keep_idle_epoch_open();  // threads have only spun in it
inline channel::LayerStatus& layer_status() { return guest::shared().undo.layer; }
Suspect suspect();
void blame(Suspect suspect);
void blame(ConnectionId connection);
Duration hang_limit();
bool was_refused_memory();               // in this callback
void put_off_hang();                     // the limit begins anew
ByteView data_of_event(EventKind kind);  // of the one that is being handled, if it is of that kind
void send_control(const Event& event);   // kShutdown or kCredit
void publish(ByteView datagram);         // as base/datagram.h has it
void answer_operator(EventKind kind, ByteView data);

}  // namespace ccr::posix::runtime
