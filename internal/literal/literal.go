// Package literal parses the integers, durations and times that users type, so
// that a spelling has one meaning in flags, files and HTTP requests. Surrounding
// ASCII white space is ignored. An error states the expected form; the caller
// adds the parameter's name and value.
package literal

import (
	"cmp"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	integerSyntax  = regexp.MustCompile(`^\+?\d+(_\d+)*$`)
	durationSyntax = regexp.MustCompile(`^([+-]?)(?:(\d{1,5}) ?d ?)?((?:[\d.]+ ?[a-zµμ]+ ?)*|0)$`)
	// The groups are the date, hour and minute, second, fraction, offset hour and offset minute.
	timeSyntax = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d)(?::(\d\d)(?:[.,](\d+))?)? ?(?:[Zz]|UTC|([+-](?:[01]\d|2[0-3]))(?::?([0-5]\d))?)$`)

	errInvalidInteger  = errors.New("expected a decimal integer from 0 to 2^64-1, such as 8412")
	errInvalidDuration = errors.New("expected a duration with a unit (ms, s, m, h or d), such as 500ms or 1h30m")
	errInvalidTime     = errors.New("expected RFC 3339 with a time zone, such as 2027-01-01T09:30:00Z")
)

func trimSpace(text string) string { return strings.Trim(text, " \t\r\n") }

// ParseUint parses a decimal integer. It may have a plus sign, leading zeros and
// underscores between digits. No prefix selects another base.
func ParseUint(text string) (uint64, error) {
	text = trimSpace(text)
	number, err := strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(text, "+"), "_", ""), 10, 64)
	if err != nil || !integerSyntax.MatchString(text) {
		return 0, errInvalidInteger
	}
	return number, nil
}

// ParseDuration is [time.ParseDuration] with an optional leading count of 24-hour
// days, such as 14d, and an optional space before and after each unit.
func ParseDuration(text string) (time.Duration, error) {
	groups := durationSyntax.FindStringSubmatch(trimSpace(text))
	if groups == nil {
		return 0, errInvalidDuration
	}
	normalized := groups[1]
	if dayCount, err := strconv.Atoi(groups[2]); err == nil {
		normalized += strconv.Itoa(24*dayCount) + "h"
	}
	duration, err := time.ParseDuration(normalized + strings.ReplaceAll(groups[3], " ", ""))
	if err != nil {
		return 0, errInvalidDuration
	}
	return duration, nil
}

// ParseTime parses a date and time with an explicit zone, in the grammar that
// docs/reference/formats.md gives for start_time. It refuses a leap second, and an instant
// outside the years 0000 to 9999 in UTC.
func ParseTime(text string) (time.Time, error) {
	groups := timeSyntax.FindStringSubmatch(trimSpace(text))
	if groups == nil {
		return time.Time{}, errInvalidTime
	}
	seconds, offset := cmp.Or(groups[3], "00")+"."+cmp.Or(groups[4], "0"), cmp.Or(groups[5], "+00")+":"+cmp.Or(groups[6], "00")
	parsed, err := time.Parse(time.RFC3339, groups[1]+"T"+groups[2]+":"+seconds+offset)
	if parsed = parsed.UTC(); err != nil || parsed.Year() < 0 || parsed.Year() > 9999 {
		return time.Time{}, errInvalidTime
	}
	return parsed, nil
}

// decodedOffset matches a time of day and an offset whose plus sign query decoding has turned into a space.
var decodedOffset = regexp.MustCompile(`(:\d\d(?:[.,]\d+)? ?) (\d\d(?::?\d\d)?)$`)

// ParseQueryTime is [ParseTime] for a query parameter, in which the plus sign of an offset may have been left unescaped.
func ParseQueryTime(text string) (time.Time, error) {
	return ParseTime(decodedOffset.ReplaceAllString(trimSpace(text), "$1+$2"))
}
