package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Overrides changes a scenario from the command line.
type Overrides struct {
	// Assignments have the form KEY=VALUE. KEY is dotted, and has an index for an element of an array.
	Assignments []string
	// ValidatorCount, unless 0, replaces the validator count and scales the groups.
	ValidatorCount int
}

// ReadFile returns the validated scenario at path.
func ReadFile(path string, overrides Overrides) (*Scenario, error) {
	// The typed pass reports an unknown key or a wrong type with its line number.
	document := make(map[string]any)
	if err := cmp.Or(configfile.ReadTOML(path, newDefault()), configfile.ReadTOML(path, &document)); err != nil {
		return nil, err
	}
	for _, assignment := range overrides.Assignments {
		if err := applyAssignment(document, assignment); err != nil {
			return nil, fmt.Errorf("--set %s: %w", assignment, err)
		}
	}
	s := newDefault()
	if err := DecodeTable(document, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.groupScale, s.ValidatorCount = s.ValidatorCount, cmp.Or(overrides.ValidatorCount, s.ValidatorCount)
	for _, step := range []func() error{s.resolveLimits, s.validate, s.resolveStreams, s.resolveWindows} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return s, nil
}

// DecodeTable sets the fields of target that document has. An unknown key is an error.
func DecodeTable(document map[string]any, target any) error {
	text, err := toml.Marshal(document)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("unknown key %q", strings.Join(unknown.Errors[0].Key(), "."))
	}
	return err
}

func applyAssignment(document map[string]any, assignment string) error {
	key, text, hasValue := strings.Cut(assignment, "=")
	if !hasValue {
		return errors.New("expected KEY=VALUE")
	}
	var parsed struct{ Value any }
	if toml.Unmarshal([]byte("value="+text), &parsed) != nil {
		parsed.Value = strings.TrimSpace(text) // A string needs no quotes.
	}
	if err := setValue(document, strings.Split(strings.TrimSpace(key), "."), parsed.Value); err != nil {
		return err
	}
	return DecodeTable(document, newDefault())
}

// setValue stores value under path in container, and creates missing tables.
func setValue(container any, path []string, value any) error {
	key := path[0]
	switch container := container.(type) {
	case map[string]any:
		if len(path) == 1 {
			container[key] = value
			return nil
		}
		if container[key] == nil {
			container[key] = make(map[string]any)
		}
		return setValue(container[key], path[1:], value)
	case []any:
		index, err := strconv.Atoi(key)
		if err != nil || index < 0 || index >= len(container) || len(path) == 1 {
			return fmt.Errorf("found %q, expected an index in 0..%d and then a key", key, len(container)-1)
		}
		return setValue(container[index], path[1:], value)
	}
	return fmt.Errorf("the parent of %q is not a table", key)
}

// resolveLimits takes the genesis's block interval from node.consensus.block_interval, unless dataset.block_interval is set.
func (s *Scenario) resolveLimits() error {
	limits := &s.Dataset
	consensus, _ := s.Node["consensus"].(map[string]any)
	if text, isSet := consensus["block_interval"].(string); isSet && limits.BlockInterval.Duration == 0 {
		if err := limits.BlockInterval.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("node.consensus.block_interval: %w", err)
		}
	}
	if limits.BlockInterval.Duration == protocol.DefaultBlockInterval { // Scenarios with the default share a dataset.
		limits.BlockInterval.Duration = 0
	}
	for _, limit := range []time.Duration{limits.BlockInterval.Duration, limits.Window.Duration} {
		if limit < 0 || limit%time.Millisecond != 0 {
			return fmt.Errorf("dataset.block_interval is %s and dataset.window is %s, expected whole milliseconds", limits.BlockInterval, limits.Window)
		}
	}
	return nil
}

// resolveWindows fills in the defaults, and replaces each window that has Every with its parts.
func (s *Scenario) resolveWindows() error {
	declared := s.Windows
	if len(declared) == 0 {
		declared = []Window{{Name: "run"}}
	}
	s.Windows = nil
	for index, window := range declared {
		window.To, window.RecoveredP99 = cmp.Or(window.To, s.Duration), cmp.Or(window.RecoveredP99, newDuration(defaultRecoveredP99))
		if err := window.validate(s.Duration.Duration); err != nil {
			return fmt.Errorf("window %d: %w", index, err)
		}
		s.Windows = append(s.Windows, window.listParts()...)
	}
	isUsed := make(map[string]bool)
	for _, window := range s.Windows {
		if isUsed[window.Name] {
			return fmt.Errorf("two windows have the name %q", window.Name)
		}
		isUsed[window.Name] = true
	}
	for _, window := range s.Windows {
		if window.Peak != "" && !isUsed[window.Peak] {
			return fmt.Errorf("window %q: peak is %q, expected one of the windows %q", window.Name, window.Peak, slices.Sorted(maps.Keys(isUsed)))
		}
	}
	return nil
}

func (w Window) listParts() []Window {
	if w.Every.Duration == 0 {
		return []Window{w}
	}
	var parts []Window
	for from := w.From.Duration; from < w.To.Duration; from += w.Every.Duration {
		part := w
		part.Name, part.Every = fmt.Sprintf("%s-%d", w.Name, len(parts)+1), Duration{}
		part.From, part.To = newDuration(from), newDuration(min(from+w.Every.Duration, w.To.Duration))
		parts = append(parts, part)
	}
	return parts
}
