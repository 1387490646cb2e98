package trackerwire

import (
	"cmp"
	"slices"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/trackerpb"
)

// ReplyEncoder reuses its memory for each reply. Its zero value is ready for use.
type ReplyEncoder struct {
	message     trackerpb.ServerMessage
	files       trackerpb.FileReplies
	sortedFiles []discovery.FileReply
	// contacts holds the bytes of message.Contacts.
	contacts []byte
}

// EncodeReply returns the message that carries reply. It is valid until the next call.
func (e *ReplyEncoder) EncodeReply(reply discovery.Reply) *trackerpb.ServerMessage {
	message := &e.message
	message.Files, message.SpareGrant = e.encodeFiles(reply.Files), encodeSpareGrant(reply.Spare)
	message.RetryAfterMilliseconds = uint32(reply.RetryAfter.Milliseconds())
	message.Contacts, e.contacts = message.Contacts[:0], e.contacts[:0]
	for _, contact := range reply.Contacts {
		start := len(e.contacts)
		e.contacts = AppendContact(e.contacts, contact)
		message.Contacts = append(message.Contacts, e.contacts[start:])
	}
	return message
}

// encodeFiles returns the replies in key order, or nil if there are none.
func (e *ReplyEncoder) encodeFiles(replies []discovery.FileReply) *trackerpb.FileReplies {
	if len(replies) == 0 {
		return nil
	}
	e.sortedFiles = append(e.sortedFiles[:0], replies...)
	slices.SortStableFunc(e.sortedFiles, func(a, b discovery.FileReply) int { return cmp.Compare(a.Key, b.Key) })
	files := &e.files
	files.Keys, files.Options, files.DownloaderCounts = files.Keys[:0], files.Options[:0], files.DownloaderCounts[:0]
	files.LeaseBytes, files.BlockedCounts = files.LeaseBytes[:0], files.BlockedCounts[:0]
	var previousKey index.BlobKey
	for replyIndex, reply := range e.sortedFiles {
		files.Keys, previousKey = append(files.Keys, uint64(reply.Key-previousKey)), reply.Key
		files.Options = append(files.Options,
			uint32(reply.HolderCount)<<2|packBits(reply.OriginAccess, reply.LeaseBytes > 0))
		files.DownloaderCounts = append(files.DownloaderCounts, uint32(reply.DownloaderCount))
		if reply.LeaseBytes > 0 {
			files.LeaseBytes = append(files.LeaseBytes, uint64(reply.LeaseBytes))
		}
		if reply.BlockedCount > 0 {
			files.BlockedCounts = append(files.BlockedCounts, make([]uint32, replyIndex-len(files.BlockedCounts))...)
			files.BlockedCounts = append(files.BlockedCounts, uint32(reply.BlockedCount))
		}
	}
	return files
}
