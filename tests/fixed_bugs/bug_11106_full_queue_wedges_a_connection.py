"""Clients of an address have just read a large reply each when the primary is killed. The successor's link is
shaped to 100 Mbit/s, so its queue drops packets for a moment. Every client must be answered again. In the
control that queue is deep."""
import os
import signal
import threading
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, now, sh, until


def scenario(lab, trigger):
    machines(lab, flags=("--no-move-back",)), create_at_address(lab, memory="128MiB")
    clients = [Kv(ip=SERVICE, timeout=90) for _ in range(24)]
    assert clients[0]("SET", "k", os.urandom(1 << 20)) == b"+OK"
    for round in range(1, 11):
        assert lab.protected()
        status, answers = lab.status(), {}
        shaper = *lab.inside[status["standby"]], "tc", "qdisc"
        sh(
            *shaper,
            "add",
            "dev",
            "eth",
            "root",
            "tbf",
            "rate",
            "100mbit",
            "burst",
            "64k",
            "latency",
            "10ms" if trigger else "5s",
            check=True,
        )
        [client.send("GET", "k") for client in clients], [client.read() for client in clients]
        lab.signal(status["primary"], signal.SIGKILL), time.sleep(4)
        sh(*shaper, "del", "dev", "eth", "root", check=True), lab.start(status["primary"])
        began = now()

        def ping(client):
            try:
                answers[client] = client("PING"), now() - began
            except OSError as error:
                answers[client] = repr(error), now() - began

        [threading.Thread(target=ping, args=(client,), daemon=True).start() for client in clients]
        if until(lambda: len(answers) == 24, 15) and all(
            answer == b"+PONG" for answer, _ in answers.values()
        ):
            continue
        state = lab.status()["state"]
        until(lambda: len(answers) == 24, 60 if round < 6 else 0)
        bad = [
            f"{answer} after {took:.0f} s"
            for answer, took in answers.values()
            if took > 15 or answer != b"+PONG"
        ]
        return (
            f"after failover {round}, with the link free again and the state {state},"
            f" {24 - len(answers) + len(bad)} of 24 clients were stuck: {bad[:2]}"
        )


main(scenario, hosts=0)
