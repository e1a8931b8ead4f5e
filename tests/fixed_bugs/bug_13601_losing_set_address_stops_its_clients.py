"""C11, C16, C41: of two commands that contradict each other one fails, and its workload goes on untouched.
0.6.0 refuses the loser at once.

Trigger: two workloads are given the same address at once. In the control each gets its own."""
from concurrent.futures import ThreadPoolExecutor

from lab import Counter, main, say
from rack_lib import GATEWAY, Racks


def scenario(lab, trigger):
    racks, ports = Racks(lab, "a1 a2 a3 a4 a5"), {"x": 9100, "y": 9200}
    addresses = {"x": "10.98.9.1/16", "y": f"10.98.9.{1 if trigger else 2}/16"}
    for (name, port), host in zip(ports.items(), ("a1", "a2")):
        racks.create(name, "--primary", host, port=port)
    clients = {name: Counter(port, GATEWAY["g1"]) for name, port in ports.items()}
    with ThreadPoolExecutor() as pool:
        ends = list(pool.map(lambda name: racks.run("set", name, "--address", addresses[name]), ports))
    for name, (code, text) in zip(ports, ends):
        wait = clients[name].worst()
        say(name, code, f"{wait:.1f} s")
        if code and wait > 3:
            return f"the clients of {name} waited {wait:.1f} s: {text.splitlines()[-1]}"


main(scenario, hosts=0)
