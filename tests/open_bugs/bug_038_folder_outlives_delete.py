"""A deleted workload leaves no folder behind.

Trigger: the witness's host is down during `ccr delete`, and etcd is wiped before it returns. The control
wipes nothing.
"""


from lab import main, sh, until


def scenario(lab, trigger):
    lab.create()
    lab.kill("host3")
    assert lab.ccr("delete", "kv", "--yes")[0] == 0
    if trigger:
        sh(
            "etcdctl",
            "--endpoints",
            lab.env["CCR_ETCD"],
            "del",
            "--prefix",
            "/ccr/",
            env={**lab.env, "ETCDCTL_API": "3"},
            check=True,
        )
    lab.start("host3")
    if not until(lambda: not list(lab.data("host3").glob("witness/*")), 20):
        return f"the folder is still there, and a second delete says: {lab.ccr('delete', 'kv', '--yes')}"


main(scenario)
