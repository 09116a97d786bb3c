import pytest

from ackctl.config.units import format_duration, format_size, parse_duration, parse_rate, parse_size


@pytest.mark.parametrize(
    ("parse", "text", "expected"),
    [
        (parse_duration, "250ms", 0.25),
        (parse_duration, " 1.5 S ", 1.5),
        (parse_duration, "10m", 600),
        (parse_duration, "1h 30min", 5400),
        (parse_duration, "2 days", 172_800),
        (parse_size, "64MiB", 64 * 2**20),
        (parse_size, "1.1 TB", 1_100_000_000_000),
        (parse_size, "4kb", 4000),
        (parse_size, "0B", 0),
        (parse_rate, "200MB/s", 200_000_000),
        (parse_rate, "200 MB/s", 200_000_000),
        (parse_rate, "200\N{NO-BREAK SPACE}MB/s", 200_000_000),
        (parse_rate, "200mb/s", 200_000_000),
        (parse_rate, "32 mib / sec", 32 * 2**20),
    ],
)
def test_quantity_is_parsed(parse, text, expected):
    assert parse(text) == expected


@pytest.mark.parametrize(
    ("parse", "text", "message"),
    [
        (parse_duration, "5", "expected a duration"),
        (parse_duration, "1h30", "expected a duration"),
        (parse_duration, "-1s", "expected a duration"),
        (parse_duration, "1,5s", "expected a duration"),
        (parse_duration, "1 month", "expected a duration"),
        (parse_size, "64M", "expected a size"),
        (parse_size, "64MiB/s", "expected a size"),
        (parse_rate, "200MB", "expected a rate"),
        (parse_rate, "200Mbit/s", "expected a rate"),
        (parse_rate, "200Mb/s", "bits or bytes"),
    ],
)
def test_ambiguous_or_malformed_quantity_is_rejected(parse, text, message):
    with pytest.raises(ValueError, match=message):
        parse(text)


def test_quantities_are_formatted():
    durations = [format_duration(seconds) for seconds in (0, 0.0012, 0.9999, 2.5, 61, 3600, 10_000)]
    assert durations == ["0s", "1.2ms", "1s", "2.5s", "1m1s", "1h", "2h46m"]
    assert [format_size(size) for size in (0, 999, 999_999, 2 * 10**12)] == ["0B", "999B", "1MB", "2TB"]
