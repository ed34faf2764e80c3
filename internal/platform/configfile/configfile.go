// Package configfile reads and writes the JSON and TOML files that people edit.
//
// Readers accept a byte-order mark and reject unknown keys. Writers replace the file atomically
// and durably.
package configfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	return text, nil
}

// CheckPrivate returns an error unless only its owner can access the file at path.
func CheckPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s has mode %#o and is accessible to other users: run chmod 600 on it", path, info.Mode().Perm())
	}
	return nil
}

// ReadJSON decodes the file at path into target. Fields that the file omits keep their values.
func ReadJSON(path string, target any) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("%s: %w", locateJSONError(path, text, err), err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: unexpected content after the JSON value", path)
	}
	return nil
}

// locateJSONError returns path, with the line number if err has an offset in text.
func locateJSONError(path string, text []byte, err error) string {
	var offset int64
	if malformed, ok := errors.AsType[*json.SyntaxError](err); ok {
		offset = malformed.Offset
	} else if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		offset = mistyped.Offset
	}
	if offset < 1 || offset > int64(len(text)) {
		return path
	}
	return fmt.Sprintf("%s:%d", path, 1+bytes.Count(text[:offset-1], []byte("\n")))
}

// ReadTOML decodes the file at path into target. Fields that the file omits keep their values.
func ReadTOML(path string, target any) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		return fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON stores value as indented JSON.
func WriteJSON(path string, value any, mode os.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, append(content, '\n'), mode)
}

// WriteTOML stores value as TOML.
func WriteTOML(path string, value any, mode os.FileMode) error {
	content, err := EncodeTOML(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, content, mode)
}

// EncodeTOML returns the content of WriteTOML. A type with a method MarshalTOML selects its own TOML type.
func EncodeTOML(value any) ([]byte, error) {
	var content bytes.Buffer
	err := toml.NewEncoder(&content).EnableMarshalerInterface().Encode(value)
	return content.Bytes(), err
}

// Write replaces the file at path with content. After a power loss the file holds either the old
// or the new content, and the new content once Write has returned.
func Write(path string, content []byte, mode os.FileMode) error {
	directoryPath := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(directoryPath)); err != nil {
		return err
	}
	directory, err := os.Open(directoryPath)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
