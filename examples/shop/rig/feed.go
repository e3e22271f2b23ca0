package rig

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// FeedSilence is how long a feed's reader waits for a word from its server.
const FeedSilence = 3 * time.Second

// ReadFeed streams a slot's publication, which has the same name, until it meets an error. It confirms whatever it has passed to hear.
func ReadFeed(ctx context.Context, dsn, slot string, hear func(message []byte)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(FeedSilence, cancel)
	conn, err := pgconn.Connect(ctx, dsn+"&replication=database")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '1', publication_names '%[1]s')", slot)})
	for {
		err := conn.Frontend().Flush()
		message, readErr := conn.ReceiveMessage(ctx)
		if err := errors.Join(err, readErr); err != nil {
			return err
		}
		silence.Reset(FeedSilence)
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyData:
			if upTo := take(m.Data, hear); upTo != nil {
				conn.Frontend().Send(&pgproto3.CopyData{Data: slices.Concat([]byte{'r'}, upTo, upTo, upTo, make([]byte, binary.Size(int64(0))+1))})
			}
		}
	}
}

// take is given a message of the replication protocol, and returns the position that the reader may then confirm, if any.
func take(message []byte, hear func([]byte)) (position []byte) {
	const change, commitEnd = 25, 35 // offsets
	if message[0] == 'k' {
		return message[1:9]
	}
	if hear(message[change:]); message[change] == 'C' {
		return message[commitEnd : commitEnd+8]
	}
	return nil
}
