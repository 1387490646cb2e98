package multihost

import (
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	acknowledgementPath = "/acknowledgement/"
	// requestWindow is the time before a publish over which the hosts spread their requests for its acknowledgement.
	requestWindow = 2 * time.Second
)

// acknowledgementTimes tells the other hosts when each generation was first acknowledged. A publish
// with replicas takes as long as its copy, so the plan cannot fix that time. It is safe for concurrent use.
type acknowledgementTimes struct {
	// generations is indexed by archive generation.
	generations []futureTime
}

type futureTime struct {
	once sync.Once
	// planTime is valid once isSet is closed.
	planTime time.Duration
	isSet    chan struct{}
}

func newAcknowledgementTimes(plan *Plan) *acknowledgementTimes {
	a := &acknowledgementTimes{generations: make([]futureTime, plan.computeFinalGeneration()+1)}
	for generation := range a.generations {
		a.generations[generation].isSet = make(chan struct{})
	}
	return a
}

// setFirst sets the time of generation, unless it has one.
func (a *acknowledgementTimes) setFirst(generation int, planTime time.Duration) {
	future := &a.generations[generation]
	future.once.Do(func() {
		future.planTime = planTime
		close(future.isSet)
	})
}

// ServeHTTP responds when the generation in the request's path has a time.
func (a *acknowledgementTimes) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	generation, err := strconv.Atoi(request.PathValue("generation"))
	if err != nil || generation < 1 || generation >= len(a.generations) {
		http.NotFound(writer, request)
		return
	}
	select {
	case <-request.Context().Done():
	case <-a.generations[generation].isSet:
		_ = gob.NewEncoder(writer).Encode(a.generations[generation].planTime) // The host detects a truncated response.
	}
}

// waitForAcknowledgement returns the time at which the origin first acknowledged generation.
func (d *driver) waitForAcknowledgement(ctx context.Context, generation int) (planTime time.Duration, err error) {
	leadTime := requestWindow * time.Duration(d.HostIndex) / time.Duration(len(d.plan.Hosts))
	if err := d.sleepUntil(ctx, d.plan.computePublishStart(generation)-leadTime); err != nil {
		return 0, err
	}
	if err := d.retryUntilAudit(ctx, func(ctx context.Context) (err error) {
		planTime, err = fetchFromOrigin[time.Duration](ctx, d, acknowledgementPath+strconv.Itoa(generation))
		return err
	}); err != nil {
		return 0, fmt.Errorf("wait for the acknowledgement of generation %d: %w", generation, err)
	}
	return planTime, nil
}
