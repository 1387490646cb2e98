package exchange

import (
	"context"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/scheduler"
)

const contentServerDialTimeout = 3 * time.Second

// effects implements [scheduler.Effects] on the event loop.
type effects struct{ *Exchange }

func (e effects) Send(id discovery.PeerID, message *sessionpb.Message) {
	s := e.sessions[id]
	e.attachGossip(s, message)
	e.queueFrame(s, outboundFrame{message: message})
}

func (e effects) queueFrame(s *session, frame outboundFrame) {
	if s.enqueueFrame(frame) {
		e.sessionsWithOutput = append(e.sessionsWithOutput, s)
	}
}

func (e effects) SendPiece(id discovery.PeerID, key index.BlobKey, pieceIndex, size int) {
	e.uploadFiles.used = true
	e.queueFrame(e.sessions[id], outboundFrame{piece: pieceID{key, pieceIndex}, pieceSize: size})
}

func (e effects) Disconnect(id discovery.PeerID, reason error) {
	e.closeSession(e.sessions[id], reason)
}

func (e effects) Connect(contact discovery.Contact) {
	if !e.bans.isBanned(contact.ID, contact.Address.Addr()) {
		e.config.Connect(contact)
	}
}

func (e effects) ConnectContentServer(id scheduler.ContentServerID) {
	server := e.contentServers[id]
	e.workers.Go(func() {
		ctx, cancel := context.WithTimeout(e.ctx, contentServerDialTimeout)
		defer cancel()
		conn, err := e.config.DialContentServer(ctx, server)
		if err != nil {
			e.config.Logger.Debug("cannot open a session with a content server", "url", server.URL, "error", err)
			e.postEvent(func() { e.scheduler.HandleContentServerFailure(id) })
			return
		}
		s := newSession(conn)
		s.isContentServer, s.serverID, s.serverURL = true, id, server.URL
		e.postSession(s)
	})
}

func (e effects) Announce(announce discovery.Announce) { e.config.Announce(announce) }

func (e effects) StartRelay(key index.BlobKey, isCached bool) { e.startRelay(key, isCached) }

func (e effects) EndDownload(key index.BlobKey, err error) {
	d := e.downloads[key]
	isRelay := len(d.waiters) == 0
	e.workers.Go(func() {
		if err == nil {
			err = d.useFile(func() error {
				if isRelay {
					// Otherwise a crash would protect the blob from eviction, as if a client had requested it.
					e.config.Store.PersistRelayed(d.file)
				}
				return d.file.Commit()
			})
		}
		e.postEvent(func() {
			if e.downloads[key] != d && err == nil {
				// The download was canceled during its commit.
				e.addComplete(d.location.Blob)
			}
			e.finishDownload(d, err)
		})
	})
}
