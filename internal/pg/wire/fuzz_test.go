package wire

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// However its input arrives, a reader returns a prefix of it, and holds no more memory than has arrived.
func FuzzReader(f *testing.F) {
	var long Buffer
	long.Message('d', make([]byte, 3*readerSize))
	long.Message('S', nil)
	for _, seed := range []string{"", "S\x00\x00\x00\x04", "Q\x00\x00\x00\x03", "Q\x3f\xff\xff\xffSELECT", "Q\xff\xff\xff\xff", string(long)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		readAll := func(src io.Reader) (again Buffer) {
			r := NewReader(src, MaxMessage)
			for kind, body, err := r.Next(); err == nil; kind, body, err = r.Next() {
				again.Message(kind, body)
			}
			require.LessOrEqual(t, len(r.buf), max(readerSize, 2*len(input)))
			return again
		}
		whole := readAll(bytes.NewReader(input))
		require.True(t, bytes.HasPrefix(input, whole))
		require.Equal(t, whole, readAll(iotest.OneByteReader(bytes.NewReader(input))))
		require.Equal(t, whole, readAll(iotest.DataErrReader(bytes.NewReader(input))))
	})
}

// Fields accepts exactly what Buffer writes.
func FuzzFields(f *testing.F) {
	var seed Buffer
	seed.Query(&Query{SQL: "SELECT $1, $2", ParamOIDs: []uint32{23}, Params: [][]byte{nil, {}}, ParamFormats: []int16{1}, ResultFormats: []int16{0, 1}})
	f.Add([]byte(seed))
	f.Add([]byte("\x00\xff\xff"))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x01\xff\xff\xff\xfe\x00\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		fields := Fields{Rest: input}
		if q := fields.Query(); fields.Err() == nil {
			var again Buffer
			again.Query(&q)
			require.Equal(t, input, []byte(again))
		}
	})
}
