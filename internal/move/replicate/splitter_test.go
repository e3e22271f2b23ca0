package replicate

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestALongRowComesInShortMessages(t *testing.T) {
	row, tag := make([]byte, 3*pipeBytes+1), strings.Repeat("x", 2*pipeBytes)
	_, _ = rand.Read(row)
	var sent []byte
	for _, m := range []pgproto3.BackendMessage{&pgproto3.CopyData{Data: row}, &pgproto3.CopyData{}, &pgproto3.CopyData{Data: row[:pipeBytes]},
		&pgproto3.CommandComplete{CommandTag: []byte(tag)}, &pgproto3.CopyDone{}} {
		sent, _ = m.Encode(sent)
	}
	for _, network := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		var data []byte
		for from, done := pgproto3.NewFrontend(newSplitter(network(bytes.NewReader(sent))), nil), false; !done; {
			m, err := from.Receive()
			require.NoError(t, err)
			switch m := m.(type) {
			case *pgproto3.CopyData:
				require.LessOrEqual(t, len(m.Data), pipeBytes)
				data = append(data, m.Data...)
			case *pgproto3.CommandComplete:
				require.Equal(t, tag, string(m.CommandTag))
			default:
				done = true
			}
		}
		require.Equal(t, slices.Concat(row, row[:pipeBytes]), data)
	}
}
