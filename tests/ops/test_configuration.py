"""What a daemon makes of its settings and its data folder, before it has reached etcd."""

import os
from pathlib import Path

import pytest
from harness.local_cluster import free_ports
from harness.processes import Process, program
from harness.scope import temporary_directory
from operating import fetch

WAITING = "waiting for etcd"


@pytest.fixture
def start(scope, binaries, tmp_path):
    """Starts a daemon whose etcd is down. A setting of None is left out."""
    secret = tmp_path / "secret"
    secret.touch(0o600)
    secret.write_bytes(os.urandom(32))
    etcd, listen = (f"127.0.0.1:{port}" for port in free_ports(scope, 2))
    usual = {"host": {"listen": listen, "data": tmp_path / "data"}, "gateway": {"bind": "127.0.0.1"}}

    def daemon(kind, settings, enter=()):
        given = {"name": "one", "etcd": etcd, "secret-file": secret, **usual[kind], **settings}
        flags = [f"--{key}={value}" for key, value in given.items() if value is not None]
        bare = ["env", "-u", "CCR_ETCD", "-u", "CCR_SECRET_FILE", "-u", "CCR_CONFIG"]
        return Process(scope, kind, [*enter, *bare, program(binaries, "ccr"), kind, *flags], tmp_path)

    return daemon


@pytest.mark.parametrize(
    "kind, settings, reason",
    [
        ("host", {"etcd": None}, "say where etcd is"),
        ("gateway", {"secret-file": None}, "name the cluster's secret"),
        ("gateway", {"etcd": "127.0.0.1:1 127.0.0.1:2"}, "is not an etcd address"),
        ("host", {"etcd-ca": "ca.pem"}, "is not an https:// address"),
        ("host", {"listen": "0.0.0.0:0"}, "give --advertise"),
        ("host", {"listen": "0:0"}, "give --advertise"),
        ("host", {"advertise": "[::0]:1"}, "give --advertise"),
        ("host", {"advertise": "[::ffff:0.0.0.0]:1"}, "give --advertise"),
        ("host", {"advertise": "127.0.0.1:0"}, "cannot reach port 0"),
        ("host", {"listen": "[::zz]:1"}, "is not an IPv6 address"),
        ("host", {"listen": "127.0.0.1:1", "metrics": "127.0.0.1:1"}, "need different ports"),
        ("host", {"listen": "127.0.0.1:1", "metrics": "0.0.0.0:1"}, "need different ports"),
        ("gateway", {"etcd": "127.0.0.1:0"}, "is not an etcd address"),
        ("gateway", {"etcd": "127.0.0.1:99999"}, "is not an etcd address"),
        ("host", {"metrics": "[::1]:1"}, "is not an IPv4 address"),
        ("gateway", {"metrics": "[::1]:1"}, "is not an IPv4 address"),
        ("gateway", {"bind": "127.0.0.1:9000"}, "with no port"),
        ("gateway", {"bind": "127.0.0.1/8"}, "with no port"),
    ],
)
def test_settings_that_can_never_work_stop_the_unit(start, kind, settings, reason):
    daemon = start(kind, settings)
    assert daemon.wait(30) == 2 and reason in daemon.output()


def test_a_secret_that_may_yet_appear_lets_the_unit_try_again(start, tmp_path):
    assert start("gateway", {"secret-file": tmp_path / "unmounted"}).wait(30) == 1


def test_roles_may_have_spaces_between_them(start):
    start("host", {"roles": "primary, witness"}).wait_for_output(WAITING)


def test_a_host_that_waits_for_etcd_says_so_to_its_monitor(scope, start):
    address = f"127.0.0.1:{free_ports(scope, 1)[0]}"
    start("host", {"metrics": address}).wait_for_output(WAITING)
    assert fetch(address, "/health") == (200, "ok\n")
    assert 'ccr_registered{host="one"} 0' in fetch(address, "/metrics")[1]


def test_a_host_need_not_list_the_parent_of_its_data_folder(scope, start):
    parent = temporary_directory(scope, Path("/dev/shm"))  # syncing a whole disk would stall other tests
    (parent / "data").mkdir()
    parent.chmod(0o111)
    scope.callback(parent.chmod, 0o700)
    powerless = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    start("host", {"data": parent / "data", "roles": "witness"}, powerless).wait_for_output(WAITING)
