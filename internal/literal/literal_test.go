package literal

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseUintIsDecimal(t *testing.T) {
	for _, text := range []string{"100", "0100", "+100", " 100\r\n", "1_00"} {
		actual, err := ParseUint(text)
		require.NoError(t, err, text)
		require.EqualValues(t, 100, actual, text)
	}
	for _, text := range []string{"", "-1", "0x64", "0b1", "1e2", "1.0", "8,412", "1 2", "_1", "1__0", "++1", "18446744073709551616"} {
		_, err := ParseUint(text)
		require.ErrorIs(t, err, errInvalidInteger, text)
	}
}

func TestParseDurationRequiresUnit(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"0": 0, "500 ms": 500 * time.Millisecond, ".5s": 500 * time.Millisecond, "010s": 10 * time.Second,
		"1h 30m\n": 90 * time.Minute, "14d": 14 * 24 * time.Hour, "-1d12h": -36 * time.Hour,
	} {
		actual, err := ParseDuration(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "5", "1 5s", "1,5s", "1.5d", "1d0", "1M", "999999d"} {
		_, err := ParseDuration(text)
		require.ErrorIs(t, err, errInvalidDuration, text)
	}
}

func TestParseTimeRequiresZone(t *testing.T) {
	expected := time.Date(2027, 1, 1, 9, 30, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-01T09:30:00Z", "2027-01-01t09:30:00z", "2027-01-01 09:30 UTC", "2027-01-01 10:30:00+01:00", "2027-01-01T10:30+01",
		"2027-01-01 15:00:00 +0530", "2027-01-01T04:30:00,000000000-05:00", " 2027-01-01T10:30:00.000+01:00\n",
	} {
		actual, err := ParseTime(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
		actual, err = ParseQueryTime(strings.ReplaceAll(text, "+", " "))
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{
		"2027-01-01", "2027-01-01 09:30", "2027-01-01T09:30:00", "2027-01-01 09:30:00 CST", "2027-01-01T9:30:00Z", "2027-02-30T09:30:00Z", "2027-01-01T24:00:00Z",
		"2016-12-31T23:59:60Z", "2027-01-01T09:30:00+24:00", "2027-01-01T09:30:00+00:60", "9999-12-31T23:59:59-01:00", "0000-01-01T00:00:00+01:00", "1798795800",
	} {
		_, err := ParseQueryTime(text)
		require.ErrorIs(t, err, errInvalidTime, text)
	}
}

func FuzzParsedLiteralRoundTrips(f *testing.F) {
	for _, text := range []string{"+0_100", "1d 2h", "2027-01-01 10:30:00,25 +01"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		checkRoundTrip(t, text, ParseUint, func(number uint64) string { return strconv.FormatUint(number, 10) })
		checkRoundTrip(t, text, ParseDuration, time.Duration.String)
		checkRoundTrip(t, text, ParseQueryTime, func(instant time.Time) string { return instant.Format(time.RFC3339Nano) })
	})
}

func checkRoundTrip[T any](t *testing.T, text string, parse func(string) (T, error), format func(T) string) {
	if expected, err := parse(text); err == nil {
		actual, err := parse(format(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
