package workload

import (
	"fmt"
	"slices"
	"time"
)

// This file holds the workloads outside storms, in which the mirrors have spare capacity.

// clientClass is the link of a machine that installs from slow holders.
var clientClass = Class{Name: "client", Uplink: 20 * Mbit, Downlink: 100 * Mbit}

// GenerateSlowHolders returns one client, an idle mirror 20 ms away, and holders of what the client needs.
// The seed selects the job, the number of holders, their uplink and the client's downlink.
func GenerateSlowHolders(config StormConfig) *Trace {
	seed := config.Archive.Seed
	holderCount := []int{1, 3, 30}[seed%3]
	holderUplink := []Rate{2 * Mbit, 20 * Mbit}[seed/3%2]
	clientDownlink := []Rate{100 * Mbit, 1000 * Mbit}[seed/6%2]
	job := []string{"large", "small", "update"}[seed/12%3]
	var trace *Trace
	switch job {
	case "large":
		trace = generateInstall(seed, 1, 100e6, holderCount)
	case "small":
		trace = generateInstall(seed, 100, 10e6, holderCount)
	default:
		trace = generateInstall(seed, 60_000, 60_000*minFileSize, holderCount)
		for machineIndex := range trace.Machines {
			trace.Machines[machineIndex].Stored = nil
		}
		update := &trace.Upgrades[0]
		update.Generation, update.Files = 1, nil
		trace.Machines[0].Generation, trace.Machines[0].JoinTime = 0, update.Start
	}
	trace.Variant = fmt.Sprintf("%s-%dx%g-to-%g", job, holderCount, holderUplink/Mbit, clientDownlink/Mbit)
	trace.Machines[0].Class.Uplink, trace.Machines[0].Class.Downlink = clientDownlink/5, clientDownlink
	for holderIndex := range holderCount {
		trace.Machines[1+holderIndex].Class.Uplink = holderUplink
	}
	return trace
}

// generateInstall returns a trace in which machine 0 installs a whole archive, which all other machines store.
func generateInstall(seed uint64, fileCount int, totalSize int64, holderCount int) *Trace {
	config := NewArchiveConfig(seed, fileCount, totalSize)
	config.CommonPackageSize = totalSize / int64(fileCount)
	archive := NewArchive(config)
	files := archive.ListChangedFiles(archive.ListPackageIndexes(), 0, 1)
	servers := Servers{OriginUplink: 100 * Mbit, TrackerCount: 1, MirrorCount: 1, MirrorUplink: 1000 * Mbit}
	holderClass := Class{Name: "holder", Uplink: 20 * Mbit, Downlink: 100 * Mbit}
	holder := Machine{Class: holderClass, Generation: 1, Stored: files}
	client := Machine{Class: clientClass, Generation: 1}
	return &Trace{
		Archive:                archive,
		Servers:                servers,
		RoundTrips:             RoundTripRange{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond},
		HistoryGenerationCount: 1,
		Machines:               append([]Machine{client}, slices.Repeat([]Machine{holder}, holderCount)...),
		Upgrades:               []Upgrade{{Start: time.Second, Files: files}},
	}
}

// GenerateLimitedMirror returns an install without holders, from a mirror that allows 4 connections for each address.
func GenerateLimitedMirror(config StormConfig) *Trace {
	trace := generateInstall(config.Archive.Seed, 100, 70e6, 0)
	trace.Servers.MirrorConnectionLimit = 4
	return trace
}

// GenerateSlowLink returns an install of 24 files without holders, at 128 kbit/s for an even seed and else at 256.
func GenerateSlowLink(config StormConfig) *Trace {
	kilobits := 128 << (config.Archive.Seed % 2)
	trace := generateInstall(config.Archive.Seed, 24, 1e6, 0)
	trace.Variant = fmt.Sprintf("%dkbit", kilobits)
	class := &trace.Machines[0].Class
	class.Downlink = Rate(kilobits) * Mbit / 1000
	class.Uplink = class.Downlink
	return trace
}

// GenerateLANHolders returns an install of 1 GB at 1 Gbit/s from ten holders with 100 Mbit/s on the same LAN.
func GenerateLANHolders(config StormConfig) *Trace {
	trace := generateInstall(config.Archive.Seed, 1, 1e9, 10)
	for machineIndex := range trace.Machines {
		machine := &trace.Machines[machineIndex]
		machine.Class = Class{Name: "LAN", Uplink: 4 * Mbit, Downlink: 40 * Mbit, Unreachable: true}
		machine.IsOnLAN, machine.LANRate = true, 100*Mbit
	}
	trace.Machines[0].LANRate = 1000 * Mbit
	return trace
}

// GenerateSequentialInstalls returns 20 installs of one file of 200 kB each, a second apart, from an idle origin.
func GenerateSequentialInstalls(config StormConfig) *Trace {
	const fileCount, fileSize = 20, 200_000
	trace := generateInstall(config.Archive.Seed, fileCount, fileCount*fileSize, 0)
	trace.Servers.MirrorCount, trace.Upgrades = 0, nil
	trace.RoundTrips = RoundTripRange{Min: time.Millisecond, Max: time.Millisecond}
	for packageIndex := range fileCount {
		trace.Archive.Packages[packageIndex].Size = fileSize
		trace.Upgrades = append(trace.Upgrades, Upgrade{
			Start: time.Duration(packageIndex) * time.Second, Files: []File{trace.Archive.FileAt(packageIndex, 1)},
		})
	}
	return trace
}

// GenerateLongTail returns one install of a rare package on each machine, within a minute. Half of the
// installs follow a refresh. Independently, half are of a file that one to three machines store.
func GenerateLongTail(config StormConfig) *Trace {
	config.StartWindow = time.Minute
	config.Servers.MirrorUplink = 100 * Mbit
	trace := GenerateStorm(config)
	trace.Publishes = nil
	archive, holders := trace.Archive, trace.MapHolders()
	s := sampler{NewRandom(config.Archive.Seed, "long tail")}
	for machineIndex, machine := range trace.Machines {
		install := &trace.Upgrades[machineIndex]
		install.Generation, install.Files = s.IntN(2)*trace.HistoryGenerationCount, nil
		minHolderCount := s.IntN(2)
		for _, packageIndex := range s.Perm(len(archive.Packages)) {
			file := archive.FileAt(packageIndex, trace.HistoryGenerationCount)
			isListed := file.Generation <= max(install.Generation, machine.Generation)
			if !isListed || len(holders[file]) > 3 || slices.Contains(machine.Installed, packageIndex) {
				continue
			}
			install.Files = []File{file}
			if len(holders[file]) >= minHolderCount {
				break
			}
		}
	}
	return trace
}

// GenerateShortLived returns a trace in which half of the machines start empty within a minute, refresh,
// install the same 70 MB and leave. The others are idle holders of those files.
func GenerateShortLived(config StormConfig) *Trace {
	config.HistoryGenerationCount, config.StartWindow = 1, time.Minute
	config.Servers.MirrorUplink = 1000 * Mbit
	trace := GenerateStorm(config)
	trace.Publishes = nil
	var files []File
	remainingSize := min(70e6, config.Archive.TotalSize/20)
	for _, file := range trace.Archive.ListChangedFiles(trace.Archive.ListPackageIndexes(), 0, 1) {
		if file.Size <= remainingSize {
			files = append(files, file)
			remainingSize -= file.Size
		}
	}
	trace.Upgrades = trace.Upgrades[:(len(trace.Machines)+1)/2]
	for machineIndex := range trace.Machines {
		if machineIndex >= len(trace.Upgrades) {
			trace.Machines[machineIndex].Stored = files
			continue
		}
		install := &trace.Upgrades[machineIndex]
		install.Generation, install.Files = 1, files
		trace.Machines[machineIndex] = Machine{Class: clientClass, JoinTime: install.Start, LeavesAfterUpgrades: true}
	}
	return trace
}
