from sheafmesh.node.lateness import WINDOW_ROUND_COUNT, LatenessMonitor


def test_warning_is_logged_once_for_each_period_of_late_rounds(caplog):
    monitor, warning_counts = LatenessMonitor("roof", 10.0), []
    for flags in ([True, False, True], [True] * 30, [False] * WINDOW_ROUND_COUNT, [True] * 3):
        for is_late in flags:
            monitor.record_commit(is_late, 0.0)
        warning_counts.append(sum(record.levelname == "WARNING" for record in caplog.records))

    assert warning_counts == [0, 1, 1, 2]
    assert monitor.compute_late_fraction(0.0) == 3 / WINDOW_ROUND_COUNT


def test_each_round_of_a_long_job_counts_as_late_before_and_after_its_commit():
    monitor = LatenessMonitor("roof", 10.0)
    monitor.start_job(100.0)

    assert [monitor.compute_late_fraction(now) for now in (109.0, 145.0, 10_000.0)] == [0, 4 / WINDOW_ROUND_COUNT, 1]
    monitor.record_commit(True, 240.0)
    assert monitor.compute_late_fraction(500.0) == 14 / WINDOW_ROUND_COUNT
