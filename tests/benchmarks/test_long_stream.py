"""The benchmark of a generated stream stays runnable, and judges its samples."""

import pytest

from benchmarks.relay.long_stream import Sample, parse_arguments, report_samples, run_benchmark


@pytest.mark.mysql
async def test_generated_stream_is_exact():
    arguments = parse_arguments(["--gigabytes=0.01", "--files=4", "--recipients=2", "--delta"])
    is_exact, _ = await run_benchmark(arguments)
    assert is_exact


@pytest.mark.parametrize(
    ("offset_exponent", "size_growth", "is_flat"), [(1, 0, True), (0.7, 0, False), (1, 1, False)]
)
def test_falling_rate_and_growing_memory_are_not_flat(offset_exponent, size_growth, is_flat):
    samples = [
        Sample(time, time**offset_exponent, time, 100, 100 + size_growth * time) for time in range(1, 99)
    ]
    assert report_samples(samples, []) == is_flat
