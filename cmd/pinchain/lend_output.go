package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"
)

type jsonObject = map[string]any

// lendOutput receives each result both as text and as JSON members, and prints the format that --json selects.
type lendOutput struct {
	isJSON bool
	// target receives the members: the document, or the list item that is being printed. It is nil for text output.
	target jsonObject
	// writeErr is the first failure to write text.
	writeErr error
}

// addOutputFormats makes verb print one JSON document with --json, also after a failure.
func (s *lendSession) addOutputFormats(verb *cobra.Command) {
	runVerb := verb.RunE
	verb.RunE = func(command *cobra.Command, args []string) error {
		s.command = command
		// The batch file of --safe is a JSON document already.
		if !s.isJSON || s.safe != "" {
			err := runVerb(command, args)
			return cmp.Or(err, s.writeErr)
		}
		s.target = jsonObject{}
		err := runVerb(command, args)
		if err != nil {
			s.target["error"] = err.Error()
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return errors.Join(err, encoder.Encode(s.target))
	}
}

// printResult prints text, which includes its line ends, or else adds members to the JSON object.
func (s *lendSession) printResult(text string, members jsonObject) {
	if s.target != nil {
		maps.Copy(s.target, members)
		return
	}
	output := s.command.OutOrStdout()
	if s.safe != "" {
		output = s.command.ErrOrStderr() // Standard output has only the batch file.
	}
	_, err := fmt.Fprint(output, text)
	s.writeErr = cmp.Or(s.writeErr, err)
}

// printElement prints text, or else appends element to the JSON list key.
func (s *lendSession) printElement(text, key string, element any) {
	elements, _ := s.target[key].([]any)
	s.printResult(text, jsonObject{key: append(elements, element)})
}

// printItem makes the results of printMembers one object in the JSON list key.
func (s *lendSession) printItem(key string, printMembers func()) {
	if parent, item := s.target, (jsonObject{}); parent != nil {
		s.printElement("", key, item)
		s.target = item
		defer func() { s.target = parent }()
	}
	printMembers()
}

// startList prints text, or else adds the empty JSON list key.
func (s *lendSession) startList(text, key string) {
	s.printResult(text, jsonObject{key: []any{}})
}

// printLine prints a sentence, which JSON has in the list "messages".
func (s *lendSession) printLine(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	s.printElement(text+"\n", "messages", text)
}

func (s *lendSession) printBlankLine() { s.printResult("\n", nil) }

// printValue prints the only result of a command, without a label.
func (s *lendSession) printValue(key, value string) {
	s.printResult(value+"\n", jsonObject{key: value})
}

func (s *lendSession) printField(name string, value any) {
	s.printResult(formatField(name, value), jsonObject{formatJSONKey(name): convertToJSONValue(value)})
}

// printTable aligns rows below columnNames. In JSON they are the objects of the list key.
func (s *lendSession) printTable(key string, columnNames []string, rows [][]any) error {
	var text strings.Builder
	table := newTableWriter(&text)
	fmt.Fprintln(table, strings.Join(columnNames, "\t"))
	objects := []any{}
	for _, row := range rows {
		fmt.Fprintf(table, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
		objects = append(objects, buildRowObject(columnNames, row))
	}
	err := table.Flush()
	s.printResult(text.String(), jsonObject{key: objects})
	return err
}

func buildRowObject[Cell any](columnNames []string, row []Cell) jsonObject {
	object := jsonObject{}
	for index, cell := range row {
		object[formatJSONKey(columnNames[index])] = convertToJSONValue(cell)
	}
	return object
}

func formatField(name string, value any) string { return fmt.Sprintf("%-23s%v\n", name+":", value) }

var jsonKeyReplacer = strings.NewReplacer(" ", "_", "-", "_")

func formatJSONKey(name string) string { return jsonKeyReplacer.Replace(strings.ToLower(name)) }

// convertToJSONValue gives addresses, durations, enums and errors their text form.
func convertToJSONValue(value any) any {
	switch value := value.(type) {
	case fmt.Stringer, error:
		return fmt.Sprint(value)
	case []common.Address:
		texts := []string{}
		for _, address := range value {
			texts = append(texts, address.Hex())
		}
		return texts
	}
	return value
}
