package config

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/spf13/pflag"
)

// sourceAnnotation is the annotation of a flag that holds the path of the file that set it.
const sourceAnnotation = "configuration-file"

// ValueError describes a setting that parses, and that the daemon cannot use.
type ValueError struct {
	Key    string
	Value  any
	Reason string
}

func (e ValueError) Error() string { return fmt.Sprintf("%s = %v: %s", e.Key, e.Value, e.Reason) }

// ClassifyError turns err, the result of using the value of key, into a [ValueError]. It keeps the error of a
// system call, after which a restart may succeed.
func ClassifyError(key string, value any, err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return err
	}
	return ValueError{Key: key, Value: value, Reason: err.Error()}
}

// FindSource returns the path of the file from which [ApplyFile] set the flag key.
func FindSource(flags *pflag.FlagSet, key string) (path string, isFound bool) {
	flag := flags.Lookup(key)
	if flag == nil || flag.Annotations[sourceAnnotation] == nil {
		return "", false
	}
	return flag.Annotations[sourceAnnotation][0], true
}
