package origin

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// A stolen key signs the same fields as the origin, so only local records tell which retired entries a new epoch keeps.

const trustedEpochsFileName = "trusted-epochs.json"

// epochRange holds the epochs from First to Last, between which every rotation trusted the previous key.
type epochRange struct {
	First index.Epoch `json:"first"`
	Last  index.Epoch `json:"last"`
}

// containsEpochs reports whether r includes previous, and ends with current.
func (r epochRange) containsEpochs(previous, current index.Epoch) bool {
	return r.First <= previous && r.Last == current
}

// loadTrustedEpochs returns the zero range if the file is missing or damaged. A backup lacks the file, so until an
// epoch's first publish the released roster also says whether its head is trusted.
func (o *origin) loadTrustedEpochs() (trusted epochRange, _ error) {
	encoded, err := os.ReadFile(o.joinPath(trustedEpochsFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return epochRange{}, err
	}
	if json.Unmarshal(encoded, &trusted) != nil {
		trusted = epochRange{}
	}
	if state := o.states.State(); state != nil && state.Head != nil && state.Roster.Rotation.TrustsPreviousKey &&
		trusted.Last != state.Certificate.Epoch {
		trusted = epochRange{First: index.ComputeEpoch(state.Head.Generation), Last: state.Certificate.Epoch}
	}
	return trusted, nil
}

// saveTrustedEpochs records the rotation of an unreleased state, because the released roster omits its epochs.
func (o *origin) saveTrustedEpochs(state *index.SignedState, previousEpoch index.Epoch) error {
	rotation, epoch := state.Roster.Rotation, state.Certificate.Epoch
	if !rotation.StartsEpoch {
		return nil
	}
	previous, err := o.loadTrustedEpochs()
	if err != nil {
		return err
	}
	trusted := epochRange{First: epoch, Last: epoch}
	if rotation.TrustsPreviousKey {
		trusted.First = previousEpoch
		if previous.Last >= previousEpoch {
			trusted.First = previous.First
		}
	} else if err := o.discardCopiedEntries(); err != nil {
		return err
	}
	encoded, err := json.Marshal(trusted)
	if err != nil {
		return err
	}
	return durable.WriteFile(o.joinPath(trustedEpochsFileName), encoded, 0o600)
}

// isCatalogEpochTrusted reports whether no recovery from a theft lies between the catalog's generation and epoch.
func (o *origin) isCatalogEpochTrusted(epoch index.Epoch) (bool, error) {
	trusted, err := o.loadTrustedEpochs()
	return trusted.containsEpochs(index.ComputeEpoch(o.catalog.Generation()), epoch), err
}

// mayBeForged reports whether a recovery from a theft lies between head and the signing key's epoch.
func (o *origin) mayBeForged(head index.Head) bool {
	headEpoch, epoch := index.ComputeEpoch(head.Generation), o.states.State().Certificate.Epoch
	trusted, err := o.loadTrustedEpochs()
	return err == nil && headEpoch < epoch && !trusted.containsEpochs(headEpoch, epoch)
}

// selectTrustedLookup returns the query for the entries that restrict a publish. After a theft, they are those that
// this origin has published itself, or that the archive records.
func (p *publication) selectTrustedLookup(
	ctx context.Context,
) (func(catalog.Reader, string) (catalog.Record, bool, error), error) {
	if !p.startsEpoch() {
		return catalog.Reader.Lookup, nil
	}
	epoch := p.states.State().Certificate.Epoch
	if isTrusted, err := p.isCatalogEpochTrusted(epoch); isTrusted || err != nil {
		return catalog.Reader.Lookup, err
	}
	published, err := p.readPublishedEntries(ctx, epoch.FirstGeneration())
	return func(view catalog.Reader, filePath string) (catalog.Record, bool, error) {
		return view.LookupBuilt(filePath, published.HasEntry)
	}, err
}

// markPublishedGenerations tells the catalog which of its newest generations the publish log has without a gap.
// The caller holds generationLock.
func (o *origin) markPublishedGenerations(ctx context.Context) error {
	current := o.catalog.Generation()
	firstGeneration := current + 1
	for _, logged := range o.log.Content().Generations {
		if logged.Generation+1 != firstGeneration {
			break
		}
		firstGeneration = logged.Generation
	}
	if firstGeneration > current {
		return nil
	}
	return o.catalog.MarkBuiltGenerations(ctx, firstGeneration)
}
