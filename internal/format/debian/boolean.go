package debian

import "regexp"

// truePattern matches the words for true in apt's StringToBool, and the spellings of 1 for strtol.
var truePattern = regexp.MustCompile(`(?i)^\s*(yes|true|with|on|enable|\+?(0x)?0*1)\s*$`)

// IsTrue reports whether apt takes value, a boolean field whose default is false, for true.
func IsTrue(value string) bool { return truePattern.MatchString(value) }
