package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// listByName returns the figures of w under their JSON keys. Those of a cohort, stream or operation have its name as a prefix.
func (w Window) listByName() map[string]Figure {
	values := convertToMap(w.Figures)
	for _, parts := range w.listPrefixedParts() {
		for prefix, figures := range parts {
			for name, value := range convertToMap(figures) {
				values[prefix+"_"+name] = value
			}
		}
	}
	return values
}

func convertToMap(figures any) (values map[string]Figure) {
	encoded, err := json.Marshal(figures)
	if err == nil {
		err = json.Unmarshal(encoded, &values)
	}
	if err != nil {
		panic(err) // Every field is a number, and no computation yields NaN.
	}
	return values
}

func listBoundNames(window scenario.Window) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(window.Min)), maps.Keys(window.Max))
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckBoundNames returns an error if a window of s bounds an unknown figure, or if a stream's name makes that of a figure ambiguous.
func CheckBoundNames(s *scenario.Scenario) error {
	windowNames, partNames := slices.Sorted(maps.Keys(convertToMap(Figures{}))), slices.Sorted(maps.Keys(convertToMap(Latency{})))
	cohorts, streams, operations := listBreakdowns(s)
	names, prefixes := slices.Clone(windowNames), slices.Concat(cohorts.names, operations.names, streams.names)
	for _, prefix := range prefixes {
		for _, partName := range partNames {
			name := prefix + "_" + partName
			if slices.Contains(names, name) {
				return fmt.Errorf("stream %q would have the figure %q, which exists already: choose another name", prefix, name)
			}
			names = append(names, name)
		}
	}
	for _, window := range s.Windows {
		for _, name := range listBoundNames(window) {
			if !slices.Contains(names, name) {
				return fmt.Errorf("window %q bounds the unknown figure %q, expected one of %v, or PREFIX_FIGURE with a prefix of %v and a figure of %v",
					window.Name, name, windowNames, prefixes, partNames)
			}
		}
	}
	return nil
}

// listMisses describes each figure of w that is outside the bounds of source.
func (w Window) listMisses(source scenario.Window) (misses []string) {
	values := w.listByName()
	for _, name := range listBoundNames(source) {
		value, isMeasured := values[name]
		if !isMeasured {
			misses = append(misses, fmt.Sprintf("window %s: %s is bounded, but its cohort, stream or operation sent nothing", w.Name, name))
			continue
		}
		if bound, exists := source.Min[name]; exists && value < Figure(bound) {
			misses = append(misses, fmt.Sprintf("window %s: %s is %s, expected at least %v", w.Name, name, value, bound))
		}
		if bound, exists := source.Max[name]; exists && value > Figure(bound) {
			misses = append(misses, fmt.Sprintf("window %s: %s is %s, expected at most %v", w.Name, name, value, bound))
		}
	}
	return misses
}
