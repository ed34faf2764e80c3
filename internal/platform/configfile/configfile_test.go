package configfile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type settings struct {
	Name    string   `json:"name"    toml:"name"`
	Timeout Duration `json:"timeout" toml:"timeout"`
}

func TestRead(t *testing.T) {
	for name, test := range map[string]struct {
		read                func(string, any) error
		text, expectedError string
	}{
		"TOML with byte-order mark and CRLF": {ReadTOML, "\ufeff\r\n  timeout = ' 2s '\r\n", ""},
		"JSON with byte-order mark and CRLF": {ReadJSON, "\ufeff{\"timeout\": \"2s\"}\r\n", ""},
		"unknown TOML key":                   {ReadTOML, "\ntimeuot = '2s'", `:2: unknown key "timeuot"`},
		"unknown JSON key":                   {ReadJSON, `{"timeuot": "2s"}`, `unknown field "timeuot"`},
		"duration without unit":              {ReadTOML, "timeout = '2'", "missing unit"},
		"malformed TOML":                     {ReadTOML, "name = ", "settings:1:"},
		"second JSON value":                  {ReadJSON, "{} {}", "unexpected content"},
		"trailing comma in JSON":             {ReadJSON, "{\n\"name\": \"a\",\n}", "settings:3: invalid character"},
		"wrong JSON type":                    {ReadJSON, "{\n\"name\": 1\n}", "settings:2: json: cannot unmarshal number"},
		"empty file":                         {ReadTOML, "\r\n", "settings is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "settings")
			require.NoError(t, Write(path, []byte(test.text), 0o600))
			actual := settings{Name: "default"}
			err := test.read(path, &actual)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, settings{Name: "default", Timeout: Duration{2 * time.Second}}, actual)
		})
	}
}

func TestWriteTOMLRoundTripsWithPrivateMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.toml")
	expected := settings{Name: `quote " and # hash`, Timeout: Duration{time.Millisecond}}
	require.NoError(t, WriteTOML(path, expected, 0o600))
	var actual settings
	require.NoError(t, ReadTOML(path, &actual))
	require.Equal(t, expected, actual)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
