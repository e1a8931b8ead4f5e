"""A trader's ResendRequest is served, and so is its cancel behind that, whatever another session has
rejected.

Trigger: a trader rejects 20,000 of its fills for SendingTime accuracy, newest first, and leaves. Another
then asks for one report again. In the control the Rejects come oldest first.
"""

from contextlib import suppress

from fix_lib import BUY, SELL, cancel, fills, matcher, order, trader
from lab import main, now, say


def scenario(lab, trigger):
    matcher(lab, ["FIRM", "OTHER"])
    firm, other = trader("FIRM", receipts=False), trader("OTHER", timeout=20)
    assert other.ask(order("mine", BUY, 100, 5, "S2"))[0][150] == "0"
    got = firm.ask(order("big", SELL, 10_000, 50))
    for start in range(0, 10_000, 1000):
        got += firm.ask(*[order(f"b{n}", BUY, 1, 50) for n in range(start, start + 1000)])
    numbers = sorted((int(fill[34]) for fill in fills(got)), reverse=trigger)
    assert len(numbers) == 20_000
    with suppress(OSError):  # it is right to slow this trader down, or to log it out
        firm.socket.settimeout(10)
        firm.socket.sendall(b"".join(firm.frame("3", {45: number, 373: 10}) for number in numbers))
        end = now() + 10
        for _ in numbers:
            if not firm.read() or now() > end:
                break
    firm.socket.close()
    began = now()
    try:
        answers = other.ask(("2", {7: 2, 16: 2}), cancel("mine", BUY, "S2"))
    except TimeoutError:
        return (
            "another trader's resend of one report, and its cancel behind it, had no answer in 20 s; "
            f"the state is {lab.status('book')['state']}"
        )
    assert [message.get(150) for message in answers if message[35] == "8"] == ["0", "4"], answers
    say(f"answered in {now() - began:.3f} s")
    return (
        now() - began > 3
        and f"another trader's resend of one report, and its cancel behind it, took {now() - began:.0f} s"
    )


main(scenario)
