package withdrawal

import (
	"context"
	"maps"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// FetchWithdrawals returns the newest withdrawals of every archive, for the hook of the apt that has the
// configuration in firstMessage. It drops the process's privileges.
func FetchWithdrawals(ctx context.Context, firstMessage child.Message) aptprotocol.Withdrawals {
	var queries []*query
	for _, selection := range firstMessage.ListArchiveSelections() {
		query := newQuery(selection)
		defer query.interruptMethods()
		query.loadCredentials(ctx)
		queries = append(queries, query)
	}
	// fakeroot lets only apt's own methods change their user, and has no real privileges to drop.
	_ = child.DropPrivileges(firstMessage.ParseConfiguration().Lookup("APT::Sandbox::User"))
	results := make(chan aptprotocol.Withdrawals)
	for _, query := range queries {
		go func() { results <- query.fetchWithdrawals(ctx, "") }()
	}
	withdrawals := aptprotocol.Withdrawals{}
	for range queries {
		maps.Copy(withdrawals, <-results)
	}
	return withdrawals
}
