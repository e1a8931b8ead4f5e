"""docs/formats/links.md, CHANGELOG.md: a strict openssl.cnf breaks no link, and its providers do not
apply.

Trigger: one host is restarted under each of three hardened files, given by OPENSSL_CONF. The control's
files have no rule.
"""

import time

from lab import main, now, say

TLS = "ssl_conf = tls\n[tls]\nsystem_default = rules\n[rules]\n"
RULES = (
    TLS + "VerifyMode = Peer",
    TLS + "CipherString = SUITEB192",
    "alg_section = rules\n[rules]\ndefault_properties = fips=yes",
)


def scenario(lab, trigger):
    broken = {}
    for number, rule in enumerate(RULES):
        (file := lab.dir / "openssl.cnf").write_text(
            f"openssl_conf = all\n[all]\n{rule if trigger else ''}\n"
        )
        lab.kill("host3")
        lab.start("host3", before=("env", f"OPENSSL_CONF={file}"))
        host = lab.children[-1]

        def create():
            return lab.ccr(
                "create", f"kv{number}", "--memory", "64MiB", "--port", 9000 + number, "--", "ccr-kv"
            )

        end = now() + 10
        while (done := create())[0] and now() < end:
            time.sleep(1)
        say(rule.splitlines()[-1], done, "the host's exit code:", host.poll(), "\n" + lab.log("host3", 1))
        if done[0]:
            broken[rule.splitlines()[-1]] = (
                done[1] if host.poll() is None else f"the host ended with {host.poll()}"
            )
    if broken:
        return f"no workload can be created with a host whose openssl.cnf has one of these: {broken}"


main(scenario)
