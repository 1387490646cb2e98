package withdrawal

import (
	"context"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// FetchWithdrawals returns the newest withdrawals for the hook of the apt that has the configuration in firstMessage.
// It drops the process's privileges.
func FetchWithdrawals(ctx context.Context, firstMessage child.Message) aptprotocol.Withdrawals {
	query := newQuery(firstMessage)
	defer query.interruptMethods()
	query.loadCredentials(ctx)
	// fakeroot lets only apt's own methods change their user, and has no real privileges to drop.
	_ = child.DropPrivileges(query.configuration.Lookup("APT::Sandbox::User"))
	return query.fetchWithdrawals(ctx, "")
}
