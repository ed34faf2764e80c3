package pricefeed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

const (
	sourceTimeout = 10 * time.Second
	maxBodyBytes  = 1 << 20
	// maxValue keeps a price in base units within the 53 bits that a float64 holds exactly.
	maxValue = 1e9
	// maxUnixSeconds is in the year 5138. A larger timestamp has a smaller unit.
	maxUnixSeconds = 1e11
)

// httpClient follows no redirect, which could take an API key to another host.
var httpClient = httptransport.NewClient(httptransport.New())

// Source is a number in the JSON document at a URL.
type Source struct {
	url *url.URL
	// timePath is nil if the document has no timestamp.
	path, timePath []string
}

// reading is one answer of a Source. Its timestamp is zero without a timePath.
type reading struct {
	value     float64
	timestamp time.Time
}

// ParseSource takes URL#PATH or URL#PATH,TIME_PATH. A path has the keys and array indexes that lead to the number or its
// timestamp, separated by dots. Without PATH the document is the number.
func ParseSource(text string) (Source, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return Source{}, errors.New("expected an http or https URL, and after # the path of the number, such as https://HOST/ticker#data.price")
	}
	path, timePath, hasTimePath := strings.Cut(parsed.Fragment, ",")
	source := Source{url: parsed, path: splitPath(path)}
	if hasTimePath {
		if source.timePath = splitPath(timePath); len(source.timePath) == 0 {
			return Source{}, errors.New("expected the path of a timestamp after the comma, such as #data.price,data.time")
		}
	}
	return source, nil
}

func splitPath(text string) []string {
	return strings.FieldsFunc(strings.TrimSpace(text), func(r rune) bool { return r == '.' })
}

// fetchReading returns an error without the URL, which may hold an API key.
func (s Source) fetchReading(ctx context.Context) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url.String(), nil)
	if err != nil {
		return reading{}, errors.Unwrap(err)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return reading{}, errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reading{}, fmt.Errorf("the HTTP status is %d, expected 200", response.StatusCode)
	}
	return s.decodeReading(response.Body)
}

// decodeReading accepts a JSON number, or a string that holds one.
func (s Source) decodeReading(body io.Reader) (read reading, _ error) {
	var root any
	// A json.Decoder would ignore what follows the first value, and so read 50,000 as 50.
	document, err := io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(body), maxBodyBytes))
	if err == nil {
		err = json.Unmarshal(document, &root)
	}
	if err != nil {
		return reading{}, fmt.Errorf("expected JSON of at most %d bytes: %w", maxBodyBytes, err)
	}
	text, err := selectText(root, s.path)
	if err != nil {
		return reading{}, err
	}
	if read.value, err = strconv.ParseFloat(text, 64); err != nil || math.IsNaN(read.value) || read.value <= 0 || read.value > maxValue {
		return reading{}, fmt.Errorf("the value is %.40q, expected a positive number up to %.0f", text, maxValue)
	}
	if s.timePath == nil {
		return read, nil
	}
	if text, err = selectText(root, s.timePath); err == nil {
		read.timestamp, err = parseTimestamp(text)
	}
	if err != nil {
		return reading{}, err
	}
	return read, nil
}

func selectText(element any, path []string) (string, error) {
	for _, key := range path {
		object, _ := element.(map[string]any)
		array, _ := element.([]any)
		if index, err := strconv.Atoi(key); err == nil && index >= 0 && index < len(array) {
			element = array[index]
		} else if element = object[key]; element == nil {
			return "", fmt.Errorf("the document has no %q", key)
		}
	}
	return fmt.Sprint(element), nil
}

// parseTimestamp takes RFC 3339, or Unix time in seconds, milliseconds, microseconds or nanoseconds.
func parseTimestamp(text string) (time.Time, error) {
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed, nil
	}
	count, err := strconv.ParseFloat(text, 64)
	for _, unit := range []time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond} {
		if seconds := count * unit.Seconds(); err == nil && seconds >= 1 && seconds < maxUnixSeconds {
			return time.Unix(int64(seconds), 0), nil
		}
	}
	return time.Time{}, fmt.Errorf("the timestamp is %.40q, expected RFC 3339 or Unix time", text)
}
