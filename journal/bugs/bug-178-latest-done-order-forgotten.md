# Bug 178: the latest done order was forgotten when older orders' fills were freed

- **Found by:** a model tester of the shipped guests.
- **Cause:** an order joined the queue of done ones when its last fill had a receipt, and the queue's length alone said when to forget. 70,000 old orders joined behind a new one, and pushed it out.
- **Fix:** a done order notes how many were done before it, and goes only once 65,536 have followed.
- **Test:** `Once.OlderOrdersWhoseFillsAreFreedDoNotPushOutALaterOne`.
- **Cost:** such older orders keep their memory until the newer one may go, or the heap is full.
