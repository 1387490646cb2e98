package mirror

import (
	"context"
	"fmt"
	"net/url"
)

// errPlainHTTP wraps ErrNotFound, because the server works and a retry does not help.
var errPlainHTTP = fmt.Errorf("the client requires https: %w", ErrNotFound)

type requireTLSKey struct{}

// RequireTLS restricts the requests of ctx, redirects included, to https URLs.
func RequireTLS(ctx context.Context) context.Context {
	return context.WithValue(ctx, requireTLSKey{}, true)
}

// RequiresTLS reports whether ctx derives from [RequireTLS].
func RequiresTLS(ctx context.Context) bool { return ctx.Value(requireTLSKey{}) != nil }

func checkScheme(target *url.URL, requiresTLS bool) error {
	if target.Scheme != "https" && requiresTLS {
		return errPlainHTTP
	}
	return nil
}
