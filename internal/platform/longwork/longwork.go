// Package longwork lets code that serves a client's read announce long work to whoever schedules that read.
package longwork

import "context"

type hookKey struct{}

// WithHook makes each Declare under the returned context call hook, which may cancel ctx to prevent the work.
func WithHook(ctx context.Context, hook func()) context.Context {
	return context.WithValue(ctx, hookKey{}, hook)
}

// Declare precedes work of about 10 ms or more that cannot be interrupted. The caller must not start it after an error.
func Declare(ctx context.Context) error {
	if hook, hasHook := ctx.Value(hookKey{}).(func()); hasHook {
		hook()
	}
	return ctx.Err()
}
