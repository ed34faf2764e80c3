// Package knownbug marks a test as expected to fail, because it shows a bug that docs/known-issues.md lists.
package knownbug

import (
	"fmt"
	"regexp"
	"runtime"
	"sync"
	"testing"
)

// ExpectFailure runs test, which asserts the correct behavior. It fails t if test passes, or if test
// reports a failure that does not match the regular expression failurePattern.
func ExpectFailure(t testing.TB, failurePattern string, test func(t testing.TB)) {
	t.Helper()
	pattern, recorder := regexp.MustCompile(failurePattern), &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() { test(recorder) }) // FailNow ends this goroutine.
	group.Wait()

	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.isFinished = true
	if len(recorder.failures) == 0 {
		t.Errorf("expected a failure that matches %q, but the test passed: remove ExpectFailure and the known issue", failurePattern)
	}
	for _, failure := range recorder.failures {
		if pattern.MatchString(failure) {
			t.Logf("expected failure: %s", failure)
		} else {
			t.Errorf("expected a failure that matches %q, got: %s", failurePattern, failure)
		}
	}
}

// failureRecorder collects failures until isFinished. It passes later ones, such as those of a cleanup, to TB.
type failureRecorder struct {
	testing.TB
	mutex      sync.Mutex
	failures   []string
	isFinished bool
}

func (r *failureRecorder) Errorf(format string, args ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished {
		r.TB.Errorf(format, args...)
		return
	}
	r.failures = append(r.failures, fmt.Sprintf(format, args...))
}

func (r *failureRecorder) Failed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished {
		return r.TB.Failed()
	}
	return len(r.failures) > 0
}

func (r *failureRecorder) Error(args ...any) { r.Errorf("%s", fmt.Sprintln(args...)) }

func (r *failureRecorder) Fail() {
	if !r.Failed() {
		r.Errorf("failure without a message")
	}
}

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Fatal(args ...any) {
	r.Error(args...)
	runtime.Goexit()
}

func (r *failureRecorder) Fatalf(format string, args ...any) {
	r.Errorf(format, args...)
	runtime.Goexit()
}
