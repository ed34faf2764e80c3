package main

import (
	"encoding/json"
	"fmt"
	"slices"
)

// mergeModuleABIs applies moduleNamesByContract to abis, which holds the JSON ABI of each of names.
func mergeModuleABIs(names, abis []string) error {
	entryLists := make([][]json.RawMessage, len(abis))
	for index, text := range abis {
		if err := json.Unmarshal([]byte(text), &entryLists[index]); err != nil {
			return fmt.Errorf("decode the ABI of %s: %w", names[index], err)
		}
	}
	for index, name := range names {
		for _, moduleName := range moduleNamesByContract[name] {
			moduleIndex := slices.Index(names, moduleName)
			var err error
			if entryLists[index], entryLists[moduleIndex], err = moveEntries(entryLists[index], entryLists[moduleIndex]); err != nil {
				return fmt.Errorf("merge the ABI of %s: %w", moduleName, err)
			}
		}
	}
	for index, entries := range entryLists {
		text, err := json.Marshal(entries)
		if err != nil {
			return err
		}
		abis[index] = string(text)
	}
	return nil
}

// moveEntries appends the entries of source that target lacks, except the constructor, which it returns separately.
func moveEntries(target, source []json.RawMessage) (merged, constructors []json.RawMessage, err error) {
	constructors = []json.RawMessage{}
	for _, entry := range source {
		var header struct{ Type string }
		if err := json.Unmarshal(entry, &header); err != nil {
			return nil, nil, err
		}
		if header.Type == "constructor" {
			constructors = append(constructors, entry)
		} else if !slices.ContainsFunc(target, func(other json.RawMessage) bool { return slices.Equal(other, entry) }) {
			target = append(target, entry)
		}
	}
	return target, constructors, nil
}
