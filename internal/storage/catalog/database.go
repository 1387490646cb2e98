package catalog

import (
	"errors"
	"log/slog"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/storage/boltfile"
)

// database runs the catalog's transactions.
type database struct{ *boltfile.DB }

// openDatabase opens or creates the file at path and returns its committed revision.
func openDatabase(path string, defersCreation bool) (*revision, error) {
	file, err := boltfile.Open(boltfile.Config{
		Path: path, BucketNames: []string{metaBucket, rowBucket, pathBucket, blobBucket, retiredBucket},
		Logger: slog.Default(), DefersCreation: defersCreation,
		Initialize: func(tx *bbolt.Tx) error { return transaction{tx}.saveRevision(&revision{}) },
	})
	if err != nil {
		return nil, err
	}
	committed := &revision{database: database{file}}
	if file.IsDamaged() {
		return committed, nil
	}
	if err = committed.database.read(committed.loadRevision); err == nil {
		err = committed.deriveGenerations()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return committed, nil
}

func (db database) read(operation func(transaction) error) error {
	return db.View(func(tx *bbolt.Tx) error { return operation(transaction{tx}) })
}

// write runs operation in a transaction that is durable on return.
func (db database) write(operation func(transaction) error) error {
	return db.Update(func(tx *bbolt.Tx) error { return operation(transaction{tx}) })
}

func (r Reader) releasePages() {
	_ = r.read(func(_ *revision, tx transaction) error {
		boltfile.ReleasePages(tx.Tx)
		return nil
	})
}
