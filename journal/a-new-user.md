# A new user protects an order server

## The question

Is the manual enough to protect a trading server of one's own? The user was a model that had written none of ccr. It read the README, the tutorial, and the pages on
unchanged servers, restarts, commands, operating and addresses. It wrote the server and its clients before it had seen any of the source, tests or examples.

## The server

It has 70 lines of C++ that know nothing of ccr. A thread for each client queues orders for a worker, which spins on `pause`. The worker checks a limit, appends a numbered line to a journal,
sends that line by UDP, and hands it back as the reply. The line has the local time, a variable of the environment, and the build's name.
HUP reloads the limit from a file, and TERM saves the last number.

    ccr create orders --memory 512MiB --port 27900:7000 --env VENUE=XTKS --env TZ=Asia/Tokyo --env FEED_PORT=27902 \
        --publish 127.0.0.1:27902 --file limits:/etc/orders/limits -- ./o1
    ccr cp --follow --trim orders:/var/log/journal journal

The build and each of these worked at the first try.

## The runs

Eight clients traded throughout, through a gateway of `ccr up`, on four cores of a busy machine. The second run repeated the first on a later build.

1. `cp` replaced the limits, `signal` sent HUP, and `set --port` added a port.
2. The primary's host was killed, and `upgrade --restart` brought in a changed build.
3. Each of the five hosts restarted in turn, three times over: after `drain`, after SIGKILL, and by `--take-over`.
4. The primary's host was killed five more times, and frozen twice. Then all five hosts were killed at once, and started 1.5 s apart.
5. A second restart changed the build, the limits, the variable and `TZ`.
6. In the first run only, the follower was killed, and started again.

| | 84052eb3 | 55ad92ed |
|---|--:|--:|
| Confirmed orders | 256,083 | 168,444 |
| Lines of the followed journal, numbered without a gap | 256,083 | 168,444 |
| Lines that only one of those has | 0 | 0 |
| Datagrams of an order that the journal lacks | 0 | 0 |
| Datagrams that came twice, or out of order | 0 | 0 |
| Orders with no datagram | 33 | 31 |
| Connections that closed, besides at the two restarts | 0 | 0 |
| Waits of over 0.2 s | 0.22 s in one freeze, and 6.6 s with all hosts killed | 5.2 s with all hosts killed |

The missing datagrams came in groups of one to seven, each in the second of a kill or a freeze, as the manual allows.
No run cut the power, used an address, or crashed the server.

## What misled

Nothing stopped the user. These took a second look:

| What | Why |
|---|---|
| After `--take-over`, `cluster.json` still had the old process's id | `up` adopts only the very same `argv`. The tutorial's way to kill a host then names a process that has gone |
| `ccr cp` of a folder exits with 1 | The manual said that it lists the names. They are in the error |
| A plain `ccr cp` of the trimmed journal fails | The manual told only of the program's own reads. The error says what to do |
| `status --check` failed for 8 to 10 s after all hosts were back | That fits the 10 s for which it reports a long wait, which only the pages on monitoring and incidents mention. With no clients it passed at once |
