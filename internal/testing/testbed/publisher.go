package testbed

import (
	"context"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/workload"
)

// Publisher writes the generations of an archive to a directory and publishes it. It is not safe for concurrent use.
type Publisher struct {
	Origin    *Node
	Directory string
	Writer    *workload.Writer
	// Generation is the archive generation that was last written to Directory.
	Generation int
	// OnEvent, which may be nil, receives each publish, acknowledged or not.
	OnEvent EventFunc
	// OnArchive, which may be nil, receives the hashes of all files in Directory after each write.
	OnArchive func(generation int, archive checker.Archive)
}

// NewPublisher returns a publisher of archive through the origin n.
func (n *Node) NewPublisher(archive *workload.Archive, directory string) *Publisher {
	return &Publisher{Origin: n, Directory: directory, Writer: workload.NewWriter(archive, directory)}
}

// NewPublisher returns a publisher of archive in ArchiveDirectory.
func (c *Cluster) NewPublisher(archive *workload.Archive) *Publisher {
	return c.Origin.NewPublisher(archive, c.ArchiveDirectory)
}

// WriteGeneration makes Directory hold generation. Files that are not part of the archive stay.
func (p *Publisher) WriteGeneration(generation int) error {
	p.Generation = generation
	if err := p.Writer.WriteGeneration(generation); err != nil || p.OnArchive == nil {
		return err
	}
	archive, err := checker.ScanArchive(p.Directory)
	p.OnArchive(generation, archive)
	return err
}

// Publish runs "pkgswarm publish" on Directory once.
func (p *Publisher) Publish(ctx context.Context, flags ...string) (PublishResult, error) {
	startTime := time.Now()
	result, err := p.Origin.publishDirectory(ctx, p.Directory, flags)
	if p.OnEvent != nil {
		event := checker.Event{
			Kind: checker.KindPublish, Node: p.Origin.Name, ArchiveVersion: p.Generation,
			Generation: result.Generation, NextPieceNumber: result.NextPieceNumber,
		}
		if err != nil {
			event.Error = err.Error()
		}
		p.OnEvent(startTime, event)
	}
	return result, err
}

func (n *Node) publishDirectory(ctx context.Context, directory string, flags []string) (PublishResult, error) {
	result, err := RunJSONCommand[PublishResult](ctx, n, append([]string{"publish", directory}, flags...)...)
	if err == nil {
		n.firstGeneration.CompareAndSwap(0, result.Generation)
	}
	return result, err
}

// PublishGeneration writes and publishes generation. It also returns the duration of the publish alone.
func (p *Publisher) PublishGeneration(ctx context.Context, generation int) (PublishResult, time.Duration, error) {
	if err := p.WriteGeneration(generation); err != nil {
		return PublishResult{}, 0, err
	}
	startTime := time.Now()
	result, err := p.Publish(ctx)
	return result, time.Since(startTime), err
}
