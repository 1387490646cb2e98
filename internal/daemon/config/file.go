package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"
)

// FileFlag is the name of the flag that selects the configuration file.
const FileFlag = "config"

// ApplyFile sets flags from the TOML file at path, and then from the drop-in
// files path.d/*.toml in lexical order. Each key is the name of a flag. A later
// file overrides an earlier one, and flags that are already set keep their value.
func ApplyFile(flags *pflag.FlagSet, path string) error {
	return applyFiles(flags, path, func(string) bool { return true })
}

// InheritKeys is like [ApplyFile], but ignores every key that is not in keys.
func InheritKeys(flags *pflag.FlagSet, path string, keys []string) error {
	return applyFiles(flags, path, func(key string) bool { return slices.Contains(keys, key) })
}

func applyFiles(flags *pflag.FlagSet, path string, isApplied func(key string) bool) error {
	paths := []string{path}
	dropIns, err := os.ReadDir(path + ".d")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("list drop-in configuration files: %w", err)
	}
	for _, dropIn := range dropIns {
		if name := dropIn.Name(); strings.HasSuffix(name, ".toml") && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(path+".d", name))
		}
	}
	wasSet := map[string]bool{}
	flags.VisitAll(func(flag *pflag.Flag) { wasSet[flag.Name] = flag.Changed })
	for _, path := range paths {
		settings, err := readSettings(path)
		if err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(settings)) {
			if (wasSet[key] && key != FileFlag) || !isApplied(key) {
				continue
			}
			if err := applySetting(flags, key, settings[key]); err != nil {
				return fmt.Errorf("%s: %s = %s: %w", path, key, formatValue(settings[key]), err)
			}
			if err := flags.SetAnnotation(key, sourceAnnotation, []string{path}); err != nil {
				return err
			}
		}
	}
	return nil
}

func readSettings(path string) (map[string]any, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration file: %w", err)
	}
	var settings map[string]any
	err = toml.Unmarshal(content, &settings)
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		return nil, fmt.Errorf(
			"%s:%d:%d: invalid TOML (the file must be UTF-8 or UTF-16, with strings in quotes):\n%s",
			path,
			line,
			column,
			decodeError.String(),
		)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return settings, nil
}

func applySetting(flags *pflag.FlagSet, key string, value any) error {
	var validKeys []string
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != FileFlag && flag.Name != "help" {
			validKeys = append(validKeys, flag.Name)
		}
	})
	if !slices.Contains(validKeys, key) {
		return fmt.Errorf("unknown key; expected one of %s", strings.Join(validKeys, ", "))
	}
	flag := flags.Lookup(key)
	flag.Changed = true
	sliceValue, isSliceFlag := flag.Value.(pflag.SliceValue)
	elements, isArray := value.([]any)
	if !isArray {
		elements = []any{value}
	} else if !isSliceFlag {
		return errors.New("expected one value, not an array")
	}
	texts := make([]string, len(elements))
	for i, element := range elements {
		switch element := element.(type) {
		case string, bool, int64:
			texts[i] = fmt.Sprint(element)
		case float64:
			texts[i] = strconv.FormatFloat(element, 'f', -1, 64)
		default:
			return errors.New("expected a string, a number or a boolean")
		}
	}
	if isSliceFlag {
		return sliceValue.Replace(texts)
	}
	err := flag.Value.Set(texts[0])
	if errors.Is(err, strconv.ErrSyntax) || errors.Is(err, strconv.ErrRange) {
		return fmt.Errorf("expected a value of type %s", flag.Value.Type())
	}
	return err
}

func formatValue(value any) string {
	if encoded, err := json.Marshal(value); err == nil {
		return string(encoded)
	}
	return fmt.Sprint(value)
}
