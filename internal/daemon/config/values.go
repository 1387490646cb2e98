// Package config provides the value types of command-line flags, and applies
// TOML configuration files to a flag set.
//
// Each value type implements [pflag.Value] and [encoding.TextUnmarshaler].
package config

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"github.com/xhit/go-str2duration/v2"
)

// Size is a number of bytes, written as "1048576", "500MB", "1.5 GiB" or "10G".
// Prefixes without "i" are decimal.
type Size int64

// Set parses text.
func (s *Size) Set(text string) error {
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(text))
	// A comma is ambiguous: "1,500 GB" has a decimal or a thousands separator.
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New(`expected a size such as "500MB" or "1.5GiB"`)
	}
	*s = Size(byteCount)
	return nil
}

// String returns the exact size with the largest unit that divides it.
func (s Size) String() string {
	for _, unit := range []string{"TiB", "TB", "GiB", "GB", "MiB", "MB", "KiB", "kB", "B"} {
		if unitSize, _ := humanize.ParseBytes("1" + unit); s > 0 && uint64(s)%unitSize == 0 {
			return strconv.FormatUint(uint64(s)/unitSize, 10) + unit
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type returns the placeholder in usage text.
func (*Size) Type() string { return "SIZE" }

// UnmarshalText parses text.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Rate is a number of bytes per second, written in bytes ("500kB/s", "2MiB",
// "1M") or in bits ("20Mbit/s", "20 Mbps", "20Mb/s").
type Rate int64

var ratePattern = regexp.MustCompile(`^(.*?)((?i:bits?|bytes?|b))?\s*(?i:ps|/\s*s|/\s*sec|/\s*second)?$`)

// Set parses text.
func (r *Rate) Set(text string) error {
	var amount Size
	match := ratePattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil || amount.Set(match[1]) != nil {
		return errors.New(`expected a rate such as "500kB/s" or "20Mbit/s"`)
	}
	if unit := match[2]; unit == "b" || strings.HasPrefix(strings.ToLower(unit), "bit") {
		// Round up, because a zero rate means no limit.
		amount = Size((uint64(amount) + 7) / 8)
	}
	*r = Rate(amount)
	return nil
}

// String returns the exact rate in bytes per second.
func (r Rate) String() string {
	if r == 0 {
		return "0"
	}
	return Size(r).String() + "/s"
}

// Type returns the placeholder in usage text.
func (*Rate) Type() string { return "RATE" }

// UnmarshalText parses text.
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// Duration is a non-negative time span, written as "90s", "1h30m", "10 min" or "7 days".
type Duration time.Duration

var durationUnitPattern = regexp.MustCompile(`(?:(s)ec(?:ond)?|(m)in(?:ute)?|(h)(?:ou)?r|(d)ay|(w)eek)s?`)
var durationSpacePattern = regexp.MustCompile(`\s*([a-zµ]+)\s*`)

// Set parses text.
func (d *Duration) Set(text string) error {
	text = durationSpacePattern.ReplaceAllString(strings.ToLower(strings.TrimSpace(text)), "$1")
	duration, err := str2duration.ParseDuration(durationUnitPattern.ReplaceAllString(text, "$1$2$3$4$5"))
	if err != nil || duration < 0 {
		return errors.New(`expected a duration such as "90s", "1h30m" or "7 days"`)
	}
	*d = Duration(duration)
	return nil
}

// String returns the exact duration.
func (d Duration) String() string { return str2duration.String(time.Duration(d)) }

// Type returns the placeholder in usage text.
func (*Duration) Type() string { return "DURATION" }

// UnmarshalText parses text.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// NewEnum returns a flag value that stores one of choices in target.
func NewEnum[T ~string](target *T, choices ...T) pflag.Value {
	value := &enum[T]{target: target}
	for _, choice := range choices {
		value.choices = append(value.choices, string(choice))
	}
	return value
}

type enum[T ~string] struct {
	target  *T
	choices []string
}

func (e *enum[T]) Set(text string) error {
	if !slices.Contains(e.choices, text) {
		return fmt.Errorf("expected one of %s", strings.Join(e.choices, ", "))
	}
	*e.target = T(text)
	return nil
}

func (e *enum[T]) String() string { return string(*e.target) }

func (e *enum[T]) Type() string { return strings.Join(e.choices, "|") }
