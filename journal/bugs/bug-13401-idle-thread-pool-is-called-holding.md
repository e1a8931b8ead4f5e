# Bug 13401: an idle pool of threads was `holding`

- **Found by:** a model tester, in [the new deadline](../one-deadline.md). Its threads took turns at `accept` under a mutex, and a client's last message had no answer.
- **Cause:** any thread that waited for a lock, and had not answered its last client, counted as a client that waits.
- **Fix:** not if the mutex's holder waits for clients.
- **Test:** `Requests.ThreadsThatTakeTurnsAtAWaitForClientsNeglectNobody`.
