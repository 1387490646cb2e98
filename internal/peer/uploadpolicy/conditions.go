// Package uploadpolicy provides the reasons for which a peer stops uploading: a
// metered connection, battery power and the monthly upload limit.
package uploadpolicy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/godbus/dbus/v5"

	"pkgswarm/internal/concurrency/notify"
)

const (
	busTimeout    = 3 * time.Second
	busRetryDelay = time.Second

	// The values of NMMetered that mean a metered connection.
	meteredYes      = uint32(1)
	meteredGuessYes = uint32(3)
)

// busService is a system service whose bus name is also the name of its interface.
type busService struct {
	name string
	path dbus.ObjectPath
}

var (
	networkManager = busService{"org.freedesktop.NetworkManager", "/org/freedesktop/NetworkManager"}
	uPower         = busService{"org.freedesktop.UPower", "/org/freedesktop/UPower"}
)

// Conditions describes the host.
type Conditions struct {
	// IsMetered describes NetworkManager's primary connection. It is false without that service.
	IsMetered bool
	// IsOnBattery comes from UPower or, without that service, from the kernel.
	IsOnBattery bool
}

// WatchConditions passes the initial conditions and each change to onChange, until ctx is canceled.
func WatchConditions(ctx context.Context, logger *slog.Logger, onChange func(Conditions)) {
	var reported *Conditions
	reportChange := func(conditions Conditions) {
		if ctx.Err() == nil && (reported == nil || *reported != conditions) {
			reported = &conditions
			onChange(conditions)
		}
	}
	// The last answer outlasts a connection, because a restart of the bus does not change the host's network.
	metered := &busProperty{service: networkManager, name: "Metered"}
	for ctx.Err() == nil {
		logger.Debug("no connection to the system bus", "error", watchBus(ctx, metered, reportChange))
		reportChange(Conditions{IsMetered: isMetered(metered.value), IsOnBattery: isHostOnBattery()})
		notify.WaitForDelay(ctx, powerSupplyInterval)
	}
}

func isMetered(value any) bool { return value == meteredYes || value == meteredGuessYes }

// watchBus reads the conditions after each signal of their services, until the connection ends.
func watchBus(ctx context.Context, metered *busProperty, onRead func(Conditions)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	setupTimer := time.AfterFunc(busTimeout, cancel)
	defer setupTimer.Stop()
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return err
	}
	defer bus.Close()
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	for _, service := range []busService{networkManager, uPower} {
		if err := errors.Join(
			bus.AddMatchSignal(dbus.WithMatchSender(service.name), dbus.WithMatchObjectPath(service.path),
				dbus.WithMatchMember("PropertiesChanged")),
			bus.AddMatchSignal(dbus.WithMatchSender("org.freedesktop.DBus"), dbus.WithMatchMember("NameOwnerChanged"),
				dbus.WithMatchArg(0, service.name)),
		); err != nil {
			return fmt.Errorf("subscribe to %s: %w", service.name, err)
		}
	}
	setupTimer.Stop()
	metered.pendingCall = nil
	onBattery := busProperty{service: uPower, name: "OnBattery"}
	for isOpen := true; isOpen; {
		isMeteredCurrent, isBatteryCurrent := metered.refreshValue(bus), onBattery.refreshValue(bus)
		isOnBattery, hasUPower := onBattery.value.(bool)
		var nextRead <-chan time.Time
		if !hasUPower {
			isOnBattery = isHostOnBattery()
			nextRead = time.After(powerSupplyInterval)
		}
		if !isMeteredCurrent || !isBatteryCurrent {
			nextRead = time.After(busRetryDelay)
		}
		onRead(Conditions{IsMetered: isMetered(metered.value), IsOnBattery: isOnBattery})
		select {
		case _, isOpen = <-signals:
		case <-nextRead:
		}
	}
	return dbus.ErrClosed
}

// busProperty is the last answer of a service for one property.
type busProperty struct {
	service busService
	name    string
	// value is nil if the service is absent or has refused the call.
	value any
	// pendingCall is not repeated, because the bus limits the unanswered calls of a connection.
	pendingCall *dbus.Call
}

// refreshValue reports whether a new call was answered within busTimeout. It never starts the service.
func (p *busProperty) refreshValue(bus *dbus.Conn) bool {
	isNewCall := p.pendingCall == nil
	if isNewCall {
		p.pendingCall = bus.Object(p.service.name, p.service.path).Go("org.freedesktop.DBus.Properties.Get",
			dbus.FlagNoAutoStart, nil, p.service.name, p.name)
	}
	select {
	case <-time.After(busTimeout):
		return false
	case <-p.pendingCall.Done:
	}
	var reply dbus.Variant
	err := p.pendingCall.Store(&reply)
	p.pendingCall = nil
	refusal, isRefused := errors.AsType[dbus.Error](err)
	if err != nil && (!isRefused || refusal.Name == "org.freedesktop.DBus.Error.NoReply") {
		return false
	}
	p.value = reply.Value()
	return isNewCall
}
