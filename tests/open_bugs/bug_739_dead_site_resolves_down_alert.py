"""While a workload is down, a critical alert fires.

Trigger: Prometheus watches the cluster with the shipped rules. The workload's three hosts die, and
`CcrWorkloadDown` fires. Then the gateways die too, and only the notaries, which stand elsewhere, are left.
In the control the gateways stay.
"""

import json
import time
import urllib.request
from contextlib import suppress

from lab import BIN, main, say, until
from release_lib import ETCD, GATEWAYS, flag, show


def firing():
    with suppress(OSError):
        alerts = json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                "http://127.0.0.1:12200/api/v1/alerts", timeout=5
            )
        )
        return {
            one["labels"]["alertname"]: one["labels"]["severity"]
            for one in alerts["data"]["alerts"]
            if one["state"] == "firing"
        }


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    targets = [flag(lab, name, "--metrics") for name in lab.processes if name not in ETCD]
    (lab.dir / "prometheus.yml").write_text(
        json.dumps(
            {
                "rule_files": [str(BIN.parent / "share/ccr/alerts.yml")],
                "scrape_configs": [
                    {"job_name": "ccr", "scrape_interval": "5s", "static_configs": [{"targets": targets}]}
                ],
            }
        )
    )
    lab.spawn(
        [
            "prometheus",
            "--config.file",
            lab.dir / "prometheus.yml",
            "--storage.tsdb.path",
            lab.dir / "tsdb",
            "--web.listen-address",
            "127.0.0.1:12200",
        ],
        "prometheus",
    )
    time.sleep(20)
    assert firing() == {}, firing()
    lab.kill(*lab.hosts)
    assert until(lambda: "critical" in firing().values(), 40)
    say("without the hosts:", firing())
    if trigger:
        lab.kill(*GATEWAYS)
    time.sleep(50)
    alerts = firing()
    say("50 s later:", alerts)
    state = show(lab, "status")["state"]
    return (
        "critical" not in alerts.values()
        and f"the workload is {state}, but its alert has resolved, and only these fire: {alerts}"
    )


main(scenario)
