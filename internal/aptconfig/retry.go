package aptconfig

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// apt's defaults for Acquire::Retries and Acquire::Retries::Delay::Maximum.
const (
	defaultRetryCount           = 3
	defaultMaxRetryDelaySeconds = 30
)

// falseValues lists the spellings of false in apt's configuration.
var falseValues = []string{"0", "no", "false", "without", "off", "disable"}

// RetryPolicy describes how apt repeats a request after a transient failure.
type RetryPolicy struct {
	maxRetryCount int64
	maxDelay      time.Duration
}

// ReadRetryPolicy reads Acquire::Retries, Acquire::Retries::Delay and Acquire::Retries::Delay::Maximum.
func (c Configuration) ReadRetryPolicy() RetryPolicy {
	policy := RetryPolicy{maxRetryCount: c.lookupInteger("Acquire::Retries", defaultRetryCount)}
	if !slices.Contains(falseValues, strings.ToLower(c.Lookup("Acquire::Retries::Delay"))) {
		seconds := c.lookupInteger("Acquire::Retries::Delay::Maximum", defaultMaxRetryDelaySeconds)
		policy.maxDelay = time.Duration(seconds) * time.Second
	}
	return policy
}

// ComputeDelay returns the delay before retry number retryNumber, which starts at 1, and whether apt makes that retry.
// The delay doubles from 1 s to the maximum.
func (p RetryPolicy) ComputeDelay(retryNumber int64) (delay time.Duration, isAllowed bool) {
	const maxExponent = 31 // The maximum is a 32-bit number of seconds.
	return min(time.Second<<min(retryNumber-1, maxExponent), p.maxDelay), retryNumber <= p.maxRetryCount
}

// IsDownloadOnly reports whether apt runs with --download-only.
func (c Configuration) IsDownloadOnly() bool {
	value := strings.ToLower(c.Lookup("APT::Get::Download-Only"))
	return value != "" && !slices.Contains(falseValues, value)
}

// IsDownloadCommand reports whether apt runs with --download-only, or its command line has "download" or "source".
func (c Configuration) IsDownloadCommand() bool {
	arguments := strings.Fields(c.Lookup("CommandLine::AsString"))
	return c.IsDownloadOnly() || slices.Contains(arguments, "download") || slices.Contains(arguments, "source")
}

// isAptCommand reports whether the configuration is that of apt or apt-get, and not of another program with libapt.
func (c Configuration) isAptCommand() bool {
	return c.Lookup("Binary") == "apt" || c.Lookup("Binary") == "apt-get"
}

// IsUpdateCommand reports whether apt downloads only indexes.
func (c Configuration) IsUpdateCommand() bool {
	isOption := func(argument string) bool { return argument[0] == '-' || strings.Contains(argument, "=") }
	operands := slices.DeleteFunc(strings.Fields(c.Lookup("CommandLine::AsString")), isOption)
	return c.isAptCommand() && len(operands) == 2 && operands[1] == "update"
}

// RunsInstallHook reports whether pkgswarm's hook is certain to follow a download into apt's cache.
// A program with libapt need not install anything, and a chroot may hide the hook.
func (c Configuration) RunsInstallHook() bool {
	return c.hasInstallHook() && c.isAptCommand() && !c.IsDownloadOnly() && c.Lookup("DPkg::Chroot-Directory") == ""
}

func (c Configuration) hasInstallHook() bool {
	return strings.Contains(c.Lookup("DPkg::Pre-Install-Pkgs::"), hookFirstWord)
}

// lookupInteger returns the non-negative value of the setting name, or defaultValue.
func (c Configuration) lookupInteger(name string, defaultValue int64) int64 {
	number := integerPattern.FindString(strings.TrimLeft(c.Lookup(name), " \t+"))
	if value, err := strconv.ParseInt(number, 0, 32); err == nil {
		return value
	}
	return defaultValue
}

// ReadTransferTimeout returns the time without data after which apt's method for scheme ends a transfer.
func (c Configuration) ReadTransferTimeout(scheme string) time.Duration {
	const defaultSeconds = 30
	httpSeconds := c.lookupInteger("Acquire::http::Timeout", defaultSeconds)
	return time.Duration(c.lookupInteger("Acquire::"+scheme+"::Timeout", httpSeconds)) * time.Second
}

// StartsPkgswarm reports whether apt's method for scheme is a launcher that [System.Enable] has written.
func (c Configuration) StartsPkgswarm(scheme string) bool {
	return strings.HasSuffix(c.Lookup(formatMethodKey(scheme)), launcherDirectory+"/"+scheme)
}
