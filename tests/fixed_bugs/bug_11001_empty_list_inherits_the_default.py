"""A fleet's test workload says `connect = []`, `publish = []`, `env = {}` and `file = []`, and gets
production's all the same."""
import socket
from contextlib import suppress

from lab import main, say
from obedient_lib import ask, build_probe


def scenario(lab, trigger):
    build_probe(lab)
    (lab.dir / "prod.key").write_text("prodkey\n")
    exchange = socket.create_server(("127.0.0.1", 5001))  # noqa: F841
    feed = socket.socket(type=socket.SOCK_DGRAM)
    feed.bind(("127.0.0.1", 5002)), feed.settimeout(2)
    production = (
        'connect = ["127.0.0.1:5001"]\npublish = ["127.0.0.1:5002"]\nenv = { TOKEN = "prodtoken" }\nfile ='
        ' ["prod.key"]\n'
    )
    (lab.dir / "fleet.toml").write_text(  # the control keeps production's keys out of [defaults]
        f'[defaults]\nprogram = "./probe"\nmemory = "64MiB"\n{production if trigger else ""}'
        f'[workloads.prod]\nport = "9001:7000"\n{"" if trigger else production}'
        '[workloads.uat]\nport = "9002:7000"\nconnect = []\npublish = []\nenv = {}\nfile = []\n'
    )
    code, text = lab.ccr("apply", lab.dir / "fleet.toml")
    say(code, text)
    if code:
        return None  # a refusal
    assert ask(9001, "dial 127.0.0.1 5001") == "ok" and ask(9002, "count") == "1"
    got = []
    if ask(9002, "dial 127.0.0.1 5001") == "ok":
        got.append("dials production's exchange")
    ask(9002, "udp 127.0.0.1 5002")
    with suppress(TimeoutError):
        feed.recv(100), got.append("publishes on production's feed")
    if ask(9002, "env TOKEN") == "prodtoken":
        got.append("has production's token")
    if ask(9002, "cat prod.key") == "prodkey":
        got.append("has production's key file")
    return got and f"apply exits 0, and uat, whose lists are empty in the file, {', '.join(got)}"


main(scenario, hosts=5)
