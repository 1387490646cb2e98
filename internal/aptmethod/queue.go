package aptmethod

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
)

const (
	// timerPathPrefix follows the host in the URI of a timer request. No server receives such a request.
	timerPathPrefix = "/.pkgswarm-retry-timer-"
	// maxMessageLatency is the assumed limit of the time until apt reads a failure and starts its delay.
	maxMessageLatency = time.Second
)

// transientReasons lists the values of FailReason that apt retries even without Transient-Failure.
var transientReasons = []string{
	"Timeout", "ConnectionRefused", "ConnectionTimedOut", "ResolveFailure", "TmpResolveFailure",
}

// aptQueue sends messages to apt, and prevents a deadlock of apt's queue for this method. It is safe for
// concurrent use.
//
// apt 2.6 starts a new item only if it is the queue's only item, or after a result of the method. It resumes
// a delayed retry only if that is the first item. An item that is added while the queue has only delayed retries
// precedes them, so none ever starts. aptQueue therefore keeps a request open during every delay: before its last
// result it makes apt request an auxiliary file from the same host, and answers that timer request after the delay.
type aptQueue struct {
	writer      child.Writer
	retryPolicy aptconfig.RetryPolicy
	// canUseTimers is false if apt could pass a timer request to another process, which would send it to a server.
	canUseTimers bool

	mutex            sync.Mutex
	openRequestCount int
	// indexPaths maps the URI of each requested index to its Filename, which a redirect does not change.
	indexPaths map[string]string
	// retries is keyed by Filename.
	retries map[string]retryState
	// canAddItems is false while the host has only failed transiently. A timer is unnecessary then, and apt would
	// count it as a success, for which it runs APT::Update::Post-Invoke-Success.
	canAddItems bool
	// isTimerExpected is keyed by the part of the URI after timerPathPrefix.
	isTimerExpected map[string]bool
}

// retryState describes apt's retries of one index.
type retryState struct {
	failureCount int64
	failureTime  time.Time
	// delay is 0 unless a retry is pending.
	delay time.Duration
}

func newAptQueue(output io.Writer, retryPolicy aptconfig.RetryPolicy, canUseTimers bool) *aptQueue {
	return &aptQueue{
		writer: child.Writer{Output: output}, retryPolicy: retryPolicy, canUseTimers: canUseTimers,
		indexPaths: map[string]string{}, retries: map[string]retryState{}, isTimerExpected: map[string]bool{},
	}
}

// acceptRequest records acquire, and reports whether the caller must answer it.
func (q *aptQueue) acceptRequest(acquire child.Message) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	uri, outputPath := acquire.LookupValue("URI"), acquire.LookupValue("Filename")
	_, timerID, _ := strings.Cut(uri, timerPathPrefix)
	if isExpected, isTimer := q.isTimerExpected[timerID]; isTimer {
		// apt repeats the request to report that the auxiliary file is complete.
		if isExpected {
			q.isTimerExpected[timerID] = false
			time.AfterFunc(q.computeTimerDelay(), func() { q.answerTimer(uri, outputPath) })
		} else {
			os.Remove(outputPath)
		}
		return false
	}
	q.openRequestCount++
	if d := (&download{acquire: acquire}); d.isIndex() {
		q.indexPaths[uri] = outputPath
		// An index with a hash follows its release file, so apt passes it to the process for its host.
		q.canUseTimers = q.canUseTimers || acquire.LookupValue("Expected-SHA256") != ""
		q.retries[outputPath] = retryState{failureCount: q.retries[outputPath].failureCount}
		q.canAddItems = q.canAddItems || d.usesMirrorList()
	}
	return true
}

func (q *aptQueue) WriteMessage(sent child.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if sent.IsResult() {
		q.recordResult(sent)
		if q.canUseTimers && q.canAddItems && q.computeTimerDelay() > 0 {
			q.requestTimer(sent.LookupValue("URI"))
		}
	}
	q.writer.WriteMessage(sent)
}

func (q *aptQueue) recordResult(result child.Message) {
	q.openRequestCount--
	isTransient := result.LookupValue("Transient-Failure") == "true" ||
		slices.Contains(transientReasons, result.LookupValue("FailReason"))
	q.canAddItems = q.canAddItems || !isTransient
	if outputPath, isIndex := q.indexPaths[result.LookupValue("URI")]; isIndex && isTransient {
		retry := retryState{failureCount: q.retries[outputPath].failureCount + 1, failureTime: time.Now()}
		if delay, isAllowed := q.retryPolicy.ComputeDelay(retry.failureCount); isAllowed {
			retry.delay = delay
		}
		q.retries[outputPath] = retry
	}
}

// computeTimerDelay returns the time until all of apt's delays have ended, or 0 while a request is open.
func (q *aptQueue) computeTimerDelay() (delay time.Duration) {
	if q.openRequestCount > 0 {
		return 0
	}
	for _, retry := range q.retries {
		delay = max(delay, retry.delay-max(time.Since(retry.failureTime)-maxMessageLatency, 0))
	}
	return delay
}

// requestTimer adds a timer request to the queue of openURI, which must not have a result yet.
func (q *aptQueue) requestTimer(openURI string) {
	scheme, location, _ := strings.Cut(aptconfig.RemoveCredentials(openURI), "://")
	host, _, _ := strings.Cut(location, "/")
	timerID := fmt.Sprint(len(q.isTimerExpected))
	q.isTimerExpected[timerID] = true
	// The launcher does not declare this capability, because it can be older than the program.
	q.writer.WriteMessage(child.Message(aptconfig.MethodCapabilities).WithHeader("AuxRequests", "true"))
	q.writer.WriteMessage(child.NewMessage(child.StatusAuxiliary, openURI).
		WithHeader("Aux-URI", scheme+"://"+host+timerPathPrefix+timerID).
		WithHeader("Aux-ShortDesc", "retry delay").WithHeader("Aux-Description", host+" retry delay"))
}

func (q *aptQueue) answerTimer(uri, outputPath string) {
	done := child.NewMessage(child.StatusDone, uri).WithHeader("Filename", outputPath)
	if os.WriteFile(outputPath, nil, 0o644) != nil {
		// apt then needs no file, but prints a line.
		done = done.WithHeader("IMS-Hit", "true")
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writer.WriteMessage(done)
}
