package referencetest

import (
	"encoding"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// FormatConfiguration returns a Markdown table of the keys of the struct defaults, and a section for each of its TOML tables.
// The descriptions are the fields' `comment` tags. It fails t if a field has none.
func FormatConfiguration(t *testing.T, defaults any) string {
	t.Helper()
	var keys, sections strings.Builder
	keys.WriteString("\n| Key | Default | Description |\n|---|---|---|\n")
	for field, value := range reflect.ValueOf(defaults).Fields() {
		name, description := field.Tag.Get("toml"), field.Tag.Get("comment")
		require.NotEmpty(t, description, "comment tag of %T.%s", defaults, field.Name)
		if value.Kind() == reflect.Struct && !value.Type().Implements(reflect.TypeFor[encoding.TextMarshaler]()) {
			fmt.Fprintf(&sections, "\n## `[%s]`\n\n%s\n%s", name, formatCell(description), FormatConfiguration(t, value.Interface()))
			continue
		}
		line, err := configfile.EncodeTOML(map[string]any{name: value.Interface()})
		require.NoError(t, err)
		defaultValue := strings.TrimSpace(strings.TrimPrefix(string(line), name+" = "))
		fmt.Fprintf(&keys, "| `%s` | `%s` | %s |\n", name, defaultValue, formatCell(description))
	}
	return keys.String() + sections.String()
}
