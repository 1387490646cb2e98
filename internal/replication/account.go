package replication

import (
	"context"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/progress"
)

const (
	accountInterval      = time.Hour
	accountRetryInterval = time.Minute
	// finalAccountTimeout limits the delay of the origin's stop.
	finalAccountTimeout = 5 * time.Second
)

// runAccountCopies exchanges the [Account] with each instance of the replica, repeats that hourly, and writes it once
// more when ctx ends. No publish waits for it, and a failure leaves the replica complete.
func (m *member) runAccountCopies(ctx context.Context) {
	var mergedInstance string
	readInstance := func() string {
		m.set.mutex.Lock()
		defer m.set.mutex.Unlock()
		if m.heartbeatErr != nil {
			return ""
		}
		return m.status.Instance
	}
	copyAccount := func(ctx context.Context, instance string) error {
		ctx, cancel := progress.WithStallTimeout(ctx, stallTimeout)
		defer cancel(nil)
		// The account of a rebuilt origin must not replace the replica's before it includes that.
		err := exchangeRecord(ctx, client{m.client.transport, instance}, m.set.config.Source, Account,
			instance != mergedInstance)
		if err == nil {
			mergedInstance = instance
		}
		return err
	}
	notify.RunForEachInput(ctx, &m.set.changes, readInstance, func(ctx context.Context, instance string) {
		for delay, isFailing := time.Duration(0), false; notify.WaitForDelay(ctx, delay); {
			err := copyAccount(ctx, instance)
			if err != nil && !isFailing && ctx.Err() == nil {
				m.set.config.Logger.Warn("report history not copied to a replica", "replica", m.address, "error", err)
			}
			if delay, isFailing = accountInterval, err != nil; isFailing {
				delay = accountRetryInterval
			}
		}
	})
	if instance := readInstance(); instance != "" {
		finalContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalAccountTimeout)
		defer cancel()
		if err := copyAccount(finalContext, instance); err != nil {
			m.set.config.Logger.Warn("report history not copied to a replica", "replica", m.address, "error", err)
		}
	}
}
