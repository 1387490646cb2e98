package multihost

import (
	"context"
	"errors"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

// A plan follows the wall clock, so its test needs a host that is not overloaded.
var runsPlan = flag.Bool("plan", false, "run a plan of one minute with real processes")

// runSmallPlan plays two storms in network namespaces. In the last one every daemon
// is killed with its driver, and the last peer also loses its stored packages.
func runSmallPlan(t *testing.T) (plan Plan, resultDirectory string) {
	t.Helper()
	_, nftError := exec.LookPath("nft")
	_, tcError := exec.LookPath("tc")
	if err := errors.Join(testbed.CheckNamespaceSupport(), nftError, tcError); err != nil {
		t.Skip(err)
	}
	binary, buildError := testbed.BuildBinary(t.Context(), t.TempDir())
	network, networkError := testbed.NewNetwork()
	if err := errors.Join(buildError, networkError); err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	_, err := network.Router.RunCommand(testbed.NewCommand(t.Context(), "ip", "link", "add", "probe", "type", "ifb"))
	if err != nil {
		t.Skip(err)
	}
	plan = NewPlan()
	plan.PackageCount, plan.ArchiveSize, plan.HistoryCount, plan.StormCount, plan.PowerLossStorm = 200, 5e6, 3, 2, 2
	plan.SetupTime = 6 * time.Second
	plan.HistoryInterval = 3 * time.Second
	plan.SettleTime = 4 * time.Second
	plan.Interval = 20 * time.Second
	plan.AuditTime, plan.AptCount = time.Second, 1
	plan.StartWindow, plan.MirrorSyncDelay = time.Second, 4*time.Second
	var hosts []*testbed.Host
	for _, role := range []Role{
		RoleOrigin, RoleReplica, RoleTracker, RoleMirror, RolePeer, RolePeer, RolePeer, RolePeer,
	} {
		host, err := network.Router.AddHost()
		if err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, host)
		plan.Hosts = append(plan.Hosts, HostSpec{Address: host.Address, Role: role, Site: "only"})
	}
	planDirectory, resultDirectory, directory := t.TempDir(), t.TempDir(), t.TempDir()
	if err := plan.Prepare(t.Context(), binary, planDirectory); err != nil {
		t.Fatal(err)
	}
	startTime := time.Now().Add(2 * time.Second)
	err = parallel.ForEachLimited(t.Context(), parallel.Unlimited, hosts,
		func(ctx context.Context, hostIndex int, host *testbed.Host) error {
			workDirectory := filepath.Join(directory, strconv.Itoa(hostIndex))
			options := HostOptions{
				Host: host, Binary: binary, PlanDirectory: planDirectory, HostIndex: hostIndex, StartTime: startTime,
				Interface:      testbed.InterfaceName,
				StateDirectory: filepath.Join(workDirectory, "state"), WorkDirectory: workDirectory,
				OutputDirectory: resultDirectory,
			}
			if plan.Hosts[hostIndex].Role != RoleMirror {
				firstContext, cancel := context.WithDeadline(ctx,
					startTime.Add(plan.computePublishStart(plan.computeFinalGeneration())+4*time.Second))
				defer cancel()
				if err := RunHost(firstContext, options); firstContext.Err() == nil {
					return errors.Join(errors.New("the driver ended before it was stopped"), err)
				}
			}
			if hostIndex == len(hosts)-1 {
				if err := removeReportedPackages(options, plan.formatHostName(hostIndex)); err != nil {
					return err
				}
			}
			return RunHost(ctx, options)
		})
	if err != nil {
		t.Fatal(err)
	}
	return plan, resultDirectory
}

// removeReportedPackages deletes the stored files that are not indexes, as a missing fsync would.
func removeReportedPackages(options HostOptions, hostName string) error {
	plan, err := LoadPlan(options.PlanDirectory)
	if err != nil {
		return err
	}
	reference, referenceError := buildReference(plan.generateStorms()[0].Archive)
	records, readError := readResult(filepath.Join(options.OutputDirectory, hostName+resultSuffix))
	if err := errors.Join(referenceError, readError); err != nil {
		return err
	}
	for _, current := range records {
		if event := current.Event; event != nil && filepath.Ext(event.Path) == ".deb" {
			err = errors.Join(err, os.Remove(filepath.Join(options.StateDirectory, "store/blobs",
				reference.archives[event.ArchiveVersion][event.Path].SHA256)))
		}
	}
	return err
}

func TestRunResumesAfterARestartAndReportsOnlyTheLostFiles(t *testing.T) {
	if !*runsPlan {
		t.Skip("requires -plan")
	}
	plan, resultDirectory := runSmallPlan(t)
	summary, err := Merge(&plan, resultDirectory)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(summary.FormatTables())
	if err := summary.WriteFiles(t.TempDir()); err != nil || len(summary.HostErrors) > 0 {
		t.Errorf("expected no errors, actual %v and %v", err, summary.HostErrors)
	}
	if len(summary.Violations) == 0 || slices.ContainsFunc(summary.Violations, func(violation checker.Violation) bool {
		return violation.Promise != checker.PromiseDurableFile ||
			!strings.HasPrefix(violation.Message, "list on peer-3 ")
	}) {
		t.Errorf("expected only violations of P3 on peer-3, actual %v", summary.Violations)
	}
	for _, storm := range summary.Storms {
		report := storm.Report
		if report.Groups[0].FailureCount > 0 || report.ServerBytes.Total < report.CompulsoryBytes {
			t.Errorf("generation %d: expected no failure and at least %d server bytes, actual %s",
				storm.Generation, report.CompulsoryBytes, report.FormatSummary())
		}
	}
	if first := summary.Storms[0]; first.Breakdown.UpgradeCount != 4 || first.Report.ServerBytes.ReplicaCopies == 0 {
		t.Errorf("expected the timelines of 4 upgrades and copies to the replica, actual %+v and %+v",
			first.Breakdown, first.Report.ServerBytes)
	}
	expected := map[Role]int{RoleOrigin: 1, RoleReplica: 1, RoleTracker: 1, RolePeer: 4}
	if actual := summary.Storms[1].RestartCounts; !maps.Equal(expected, actual) {
		t.Errorf("expected the restarts %v, actual %v", expected, actual)
	}

	if err := os.Remove(filepath.Join(resultDirectory, "peer-0"+resultSuffix)); err != nil {
		t.Fatal(err)
	}
	summary, err = Merge(&plan, resultDirectory)
	if err != nil || len(summary.HostErrors) != 1 || summary.Storms[1].Report.Groups[0].FailureCount != 1 {
		t.Errorf("without a result file: expected 1 host error and 1 failed upgrade, actual %+v, error %v",
			summary, err)
	}
}
