package monitoring

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"pkgswarm/internal/daemon/control"
)

// FetchStatus returns the status object of the daemon that uses stateDirectory.
func FetchStatus(ctx context.Context, stateDirectory string) (json.RawMessage, error) {
	return control.Call[json.RawMessage](ctx, stateDirectory, control.StatusMethod, control.Empty{}, nil)
}

// Field is one value of a status object. Its name determines its meaning:
//
//	bytes_*            counter of bytes, as is *_bytes_total
//	*_total            counter
//	*_bytes, *_size    gauge of bytes
//	*_time             RFC 3339 time
//	NAME_by_LABEL      object that maps label values to gauges
type Field struct {
	Name string
	// Value is a [json.Number], bool, string, []any, map[string]any or nil.
	Value any
}

// IsCounter reports whether the value only increases while the daemon runs.
func (f Field) IsCounter() bool {
	return strings.HasPrefix(f.Name, "bytes_") || strings.HasSuffix(f.Name, "_total") ||
		strings.Contains(f.Name, "_bytes_by_")
}

// IsByteAmount reports whether the value's unit is the byte.
func (f Field) IsByteAmount() bool {
	return strings.HasPrefix(f.Name, "bytes_") || strings.HasSuffix(f.Name, "_bytes") ||
		strings.HasSuffix(f.Name, "_size") || strings.HasSuffix(f.Name, "_bytes_total")
}

// ParseFields returns the fields of a status object in their original order. The
// fields of a nested object have its name as a prefix.
func ParseFields(status json.RawMessage) ([]Field, error) {
	fields, err := appendFields(nil, "", status)
	if err != nil {
		return nil, fmt.Errorf("parse status: %w", err)
	}
	return fields, nil
}

func appendFields(fields []Field, name string, encoded json.RawMessage) ([]Field, error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	if !bytes.HasPrefix(encoded, []byte("{")) || strings.Contains(name, "_by_") {
		field := Field{Name: name}
		err := decoder.Decode(&field.Value)
		return append(fields, field), err
	}
	if _, err := decoder.Token(); err != nil {
		return nil, err
	}
	for decoder.More() {
		key, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		if fields, err = appendFields(fields, strings.TrimPrefix(fmt.Sprint(name, "_", key), "_"), value); err != nil {
			return nil, err
		}
	}
	return fields, nil
}
