package pool

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// mask keeps the token out of the log of a store in which cleave may not turn the logging of parameters off.
func (ps *Pools) mask(q *wire.Query) *wire.Query {
	token := ps.token()
	for i, value := range q.Params {
		if string(value) == token {
			q = new(q.Extensible(0))
			q.SQL = analyze.Inline(q.SQL, i+1, fmt.Sprintf("cleave.unmask($%d)", i+1))
			q.Params[i], q.ParamOIDs[i], q.ParamFormats[i] = masked(token), pgtype.Float8ArrayOID, pgtype.BinaryFormatCode
		}
	}
	return q
}

// masked has the token in the spare bits of four NaNs, which PostgreSQL prints as NaN. See cleave.unmask.
func masked(token string) []byte {
	const quietNaN, bytesEach = 0x7ff80000, 4
	secret, _ := hex.DecodeString(token) // it is made so
	var array []byte
	for _, word := range []uint32{1, 0, pgtype.Float8OID, uint32(len(secret) / bytesEach), 1} { //nolint:gosec // it is short
		array = binary.BigEndian.AppendUint32(array, word)
	}
	for part := range slices.Chunk(secret, bytesEach) {
		array = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(array, 8), quietNaN), part...)
	}
	return array
}
