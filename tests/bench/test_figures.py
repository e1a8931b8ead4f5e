"""The arithmetic behind bench/rack's figures."""

from types import SimpleNamespace
from xml.etree import ElementTree

import pytest
from harness import faults, monitor, plot, slowdowns
from harness.fleet.report import Phase, Run
from harness.load import merged_quantiles
from harness.options import parse_options
from harness.scope import Failure
from harness.usage import Usage


def ring(count):
    return {
        f"w{index}": {"primary": f"h{index}", "standby": "s", "witness": f"h{(index + 1) % count}"}
        for index in range(count)
    }


def test_faults_spare_each_workload_two_of_its_copies():
    status = ring(6)
    assert faults.choose_hosts(status, list(status), 3) == ["h0", "h2", "h4"]
    with pytest.raises(Failure, match="--witness-hosts"):
        faults.choose_hosts(status, list(status), 4)


def test_faults_spare_each_workload_a_quorum_of_notaries():
    status = ring(8)
    status["w0"]["notaries"] = ["h0", "h1", "h2", "h4", "s"]
    assert faults.choose_hosts(status, list(status), 3) == ["h0", "h2", "h5"]


def at(primary, term, cause="a switchover was asked for"):
    return {"w": {"primary": primary, "term": term, "last_failover": {"cause": cause}}}


def test_a_fault_excuses_one_new_term_of_its_victim():
    for term, cause in ((3, "primary standby was silent for 205 ms"), (4, "a switchover was asked for")):
        terms = faults.Terms(at("home", 1))
        terms.excuse(["w"])
        with pytest.raises(Failure, match=f"from term 2 to {term} without a fault"):
            terms.check(at("home", term, cause))


def test_only_a_fault_or_the_move_back_after_it_excuses_a_new_term():
    terms = faults.Terms(at("home", 1))
    with pytest.raises(Failure, match="from term 1 to 2 without a fault"):
        terms.check(at("standby", 2))
    terms.excuse(["w"])
    terms.check(at("standby", 2, "primary home was silent for 205 ms"))
    with pytest.raises(Failure, match="from term 2 to 3 without a fault"):
        terms.check(at("home", 3, "primary standby was silent for 205 ms"))
    terms.check(at("another home", 3))
    with pytest.raises(Failure, match="from term 3 to 4 without a fault"):
        terms.check(at("home", 4))


def test_a_pause_and_its_recovery_are_read_from_the_series():
    hit = [2] * 10 + [250, 150, 50, 2, 9] + [3] * 15
    series = {"hit": {"p99_ms": hit, "max_ms": hit}, "other": {"p99_ms": [2] * 30, "max_ms": [4] * 30}}
    failover = faults.Failover(101.05, ["h0"], ["hit"], 1, 2)
    (described,) = faults.describe_failovers([failover], series, start_unix=100, seconds=3)
    assert (described["pause_ms"], described["others_longest_wait_ms"]) == (250, 4)
    assert described["p99_back_seconds"] == pytest.approx(0.45)


def test_latency_is_not_back_while_it_stays_high_or_nothing_is_answered():
    for after in (5, 0):
        assert faults.seconds_until_calm({"p99_ms": [2] * 10 + [after] * 20}, 1, 1, 3) is None


def test_rates_skip_the_interval_in_which_a_primary_changed():
    def sample(unix, term, dirty):
        row = {"term": term, "state": "protected", "epoch": 0, "wire_bytes": 0, "witness_bytes": 0}
        row["encoding_us"] = 0
        return monitor.Sample(unix, {}, {"w": {**row, "dirty_bytes": dirty}})

    samples = [sample(0, 1, 100e6), sample(1, 1, 400e6), sample(2, 2, 50e6), sample(4, 2, 650e6)]
    assert monitor.workload_figures(samples, "w")["dirty_mb_s"] == 300


def test_cpu_time_survives_a_restart():
    samples = [
        monitor.Sample(unix, {pid: Usage("host", cpu_seconds, {"private": 1})})
        for unix, pid, cpu_seconds in ((0, 7, 10), (1, 7, 11), (2, 8, 0.5))
    ]
    assert monitor.role_figures(samples)["host"]["cores"] == 0.75


def test_histograms_pool_by_count():
    pooled = merged_quantiles([[[100, 980], [2000, 5]], [[2000, 10], [9000, 5]]])
    assert pooled == {"count": 1000, "p50_ms": 0.1, "p99_ms": 2, "p999_ms": 9, "max_ms": 9}


def test_a_plot_puts_higher_latency_higher_and_skips_empty_slices():
    image = ElementTree.fromstring(plot.draw({"p99 <ms>": [1, 0, 10, 100]}, [(0.2, "kill")]))
    heights = [float(point.split(",")[1]) for point in image.find("{*}polyline").get("points").split()]
    assert len(heights) == 3
    assert heights[0] - heights[1] == pytest.approx(heights[1] - heights[2], abs=0.2)
    assert heights[0] > heights[1]


@pytest.mark.parametrize(
    "arguments, cause",
    [
        ("--guests 0", "nothing to run"),
        ("--seconds 0", "--seconds"),
        ("--fault maim", "kill, freeze"),
        ("--writers noise", "10:noise"),
        ("--floor --fault kill", "--floor"),
        ("--link-drop 1Gbit:5:10 --seconds 12", "must end before"),
        ("--json /no/such/place/out.json", "no directory"),
    ],
)
def test_a_wrong_option_is_named(arguments, cause):
    with pytest.raises(Failure, match=cause):
        parse_options(arguments.split())


def minute(**last):
    """Two samples that both find the workload protected, unless the last is told otherwise."""
    row = {"term": 1, "epoch": 1, "state": "protected"} | {key: 0 for key in last if key.endswith("_us")}
    return [monitor.Sample(0, {}, {"w": row}), monitor.Sample(60, {}, {"w": row | last})]


def test_a_lapse_between_two_samples_fails_a_run():
    monitor.check_protected(minute(unprotected_us=30_000, holding_us=20_000))
    with pytest.raises(Failure, match="under 99.9% of the run: unprotected for 0.10% and holding for 0.05%"):
        monitor.check_protected(minute(unprotected_us=60_000, holding_us=30_000))


def test_a_slow_host_is_judged_by_the_worst_server_before_it_and_from_five_seconds_after():
    slow = parse_options(["--slow", "witness:sync=20:2", "--seconds", "10"]).slow
    waits_ms = {"a": [1, 1, 50, 50, 50, 9, 9, 2, 2, 2], "b": [3] + [1] * 9}
    servers = {name: {"second_histograms": [[(1000 * ms, 9)] for ms in waits_ms[name]]} for name in waits_ms}
    row = dict(term=1, epoch=1, state="protected", primary="p", standby="s", witnesses=["p", "w"])
    lagging = row | {"state": "unprotected", "witnesses": ["p"], "lags": [{"role": "witness", "host": "w"}]}
    moved = row | {"witnesses": ["p", "x"]}
    rows = {0: row, 3: lagging, 4: row, 7: moved, 10: moved}
    samples = [monitor.Sample(at, {}, {"a": one, "b": row}) for at, one in rows.items()]
    figures = slowdowns.describe(slow, servers, samples, 0)
    assert [figures[f"p99_{span}_ms"] for span in ("before", "first", "after")] == [3, 50, 2]
    assert (figures["protected_after"], figures["moves"]) == (1, ["a's witness to x by 7 s"])


def test_a_version_without_counters_is_judged_by_its_samples():
    monitor.check_protected(minute())
    with pytest.raises(Failure, match="unprotected for 50.00%"):
        monitor.check_protected(minute(state="unprotected"))


def test_a_fleets_lapse_counts_only_in_a_phase_without_faults():
    row = {"term": 1, "epoch": 1, "unprotected_us": 0, "holding_us": 0}
    counters = [(0, {"w": row}), (10, {"w": row}), (20, {"w": row | {"unprotected_us": 30_000}})]
    layout = SimpleNamespace(books=[SimpleNamespace(name="w")])
    run = Run(layout, [{"start_unix": 0, "books": {"w": {}}}], [], [], {"counters": counters})
    assert run.lapses(Phase("calm", 0, 10, frozenset())) == []
    assert run.lapses(Phase("calm", 0, 20, frozenset())) == ["w was protected for under 99.9% of calm"]
    assert run.lapses(Phase("kill", 0, 20, frozenset(["host"]))) == []
