# Bug 10805: five calls differed from Linux with no word

**Fixed.** A model tester found them in 0.6.0.

| It was | Now |
|---|---|
| `pthread_setname_np` failed for another thread | The layer answers `/proc/self/task/ID/comm` |
| A `timerfd` that was due became readable only between turns | `poll`, `epoll_wait` and `read` look at the clock first, if the program has such a timer |
| A UDP socket that was bound to port 0 kept that | It gets a port, also by `connect` or a send |
| `getaddrinfo` knew no service's name | `/etc/services` has the common ones |
| A `--file` of mode 0600 had 0644 | The bundle carries modes. So a read-only file is now read-only in the guest |

A comparison of some sixty more corners found that `timer_gettime` showed a due timer as running, and that a UDP socket could be bound twice. Both are mended. `shutdown` of a connected UDP socket and `bind` of a Unix one to no name failed with no event, and now leave one. The manual lists the empty `/proc`, and times of access.

`LikeLinux`'s `names_of_other_threads`, `timers_that_are_due`, `ports_of_udp_sockets` and `names_of_services` compare them with Linux. `test_apply_knows_what_a_server_has_and_withdraws_the_rest` checks a mode.
