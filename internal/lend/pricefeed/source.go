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
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	sourceTimeout = 10 * time.Second
	maxBodyBytes  = 1 << 20
	// maxValue keeps a price in base units within the 53 bits that a float64 holds exactly.
	maxValue = 1e9
)

// Source is a number in the JSON document at a URL.
type Source struct {
	url  *url.URL
	path []string
}

// ParseSource takes URL#PATH. PATH has the keys and array indexes that lead to the number, separated by dots.
// Without it the document is the number.
func ParseSource(text string) (Source, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return Source{}, errors.New("expected an http or https URL, and after # the path of the number, such as https://HOST/ticker#data.price")
	}
	return Source{parsed, strings.FieldsFunc(parsed.Fragment, func(r rune) bool { return r == '.' })}, nil
}

// fetchValue returns an error without the URL, which may hold an API key.
func (s Source) fetchValue(ctx context.Context) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url.String(), nil)
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	httpClient := http.Client{Timeout: sourceTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("the HTTP status is %d, expected 200", response.StatusCode)
	}
	return s.decodeValue(response.Body)
}

// decodeValue accepts a JSON number, or a string that holds one.
func (s Source) decodeValue(body io.Reader) (float64, error) {
	var element any
	// A json.Decoder would ignore what follows the first value, and so read 50,000 as 50.
	document, err := io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(body), maxBodyBytes))
	if err == nil {
		err = json.Unmarshal(document, &element)
	}
	if err != nil {
		return 0, fmt.Errorf("expected JSON of at most %d bytes: %w", maxBodyBytes, err)
	}
	for _, key := range s.path {
		object, _ := element.(map[string]any)
		array, _ := element.([]any)
		if index, err := strconv.Atoi(key); err == nil && index >= 0 && index < len(array) {
			element = array[index]
		} else if element = object[key]; element == nil {
			return 0, fmt.Errorf("the document has no %q", key)
		}
	}
	value, err := strconv.ParseFloat(fmt.Sprint(element), 64)
	if err != nil || math.IsNaN(value) || value <= 0 || value > maxValue {
		return 0, fmt.Errorf("the value is %.40q, expected a positive number up to %.0f", fmt.Sprint(element), maxValue)
	}
	return value, nil
}

// fetchMedian returns the lower median, if most of sources answer. failures has the error of each source that does not.
func fetchMedian(ctx context.Context, sources []Source) (median float64, failures []error, _ error) {
	values, errs := make([]float64, len(sources)), make([]error, len(sources))
	var requests sync.WaitGroup
	for index, source := range sources {
		requests.Go(func() {
			var err error
			if values[index], err = source.fetchValue(ctx); err != nil {
				errs[index] = fmt.Errorf("source %d (%s): %w", index+1, source.url.Host, err)
			}
		})
	}
	requests.Wait()
	failures = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	values = slices.DeleteFunc(values, func(value float64) bool { return value == 0 })
	if len(values) <= len(sources)/2 {
		return 0, failures, fmt.Errorf("%d of %d sources answered, expected a majority: %w", len(values), len(sources), errors.Join(failures...))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2], failures, nil
}
