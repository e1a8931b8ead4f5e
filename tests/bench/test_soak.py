"""What a soak takes for growth, and what the machine's counters come to."""

import pytest
from harness import machine, soak
from harness.scope import Failure


def judge(unit, levels):
    soak.check_flat(soak.trends([{("host1", unit): level} for level in levels]), 3600)


def test_a_steady_leak_is_growth():
    with pytest.raises(Failure, match="host1 grows"):
        judge("MiB of memory", range(300, 600))


def test_a_warm_up_a_spike_and_a_logs_cycles_are_not():
    judge("MiB of memory", [*range(100, 400, 3), *[400] * 190, *[900] * 10])
    judge("MiB of disk", [100 + 10 * (step % 70) for step in range(300)])


def test_a_periods_write_time_is_weighted_by_its_writes():
    def reading(unix, writes, ms):
        return machine.Counters(unix, [0] * 8, [0, 0, 0, 0, writes, 0, 2000 * writes, ms, *[0] * 9])

    series = machine.series_of([reading(5, 0, 0), reading(6, 900, 900), reading(7, 1000, 2000)], 5)
    assert [each["write_ms"] for each in series] == [1, 11]
    assert machine.mean(series, "write_ms", "writes_per_second") == 2
    assert machine.mean(series, "written_mb_s") == pytest.approx(512)
