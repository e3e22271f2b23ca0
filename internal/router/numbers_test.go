package router_test

import (
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

func TestNumbersAndIndexesAreThoseOfOneDatabase(t *testing.T) {
	c, address := splitAndPlain(t)
	routed, plain := c.Connect(0).PgConn(), pgtest.Connect(t, address).PgConn()
	play(t, routed, plain, "numbers.sql")

	text := mustRun(t, routed, `SELECT 'notes'::regclass::oid`)[0][0]
	require.Equal(t, "notes", string(mustRun(t, routed, `SELECT '`+string(text)+`'::regclass FROM there`)[0][0]))
	oid, err := strconv.ParseUint(string(text), 10, 32)
	require.NoError(t, err)
	for format, value := range map[int16][]byte{pgtype.TextFormatCode: text, pgtype.BinaryFormatCode: binary.BigEndian.AppendUint32(nil, uint32(oid))} {
		result := routed.ExecParams(t.Context(), `SELECT $1::regclass FROM there`, [][]byte{value}, nil, []int16{format}, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, "notes", string(result.Rows[0][0]))
	}

	play(t, routed, plain, "indexes.sql")
	c.Run("reverse", "there") // which is refused if the stores' indexes differ
	play(t, routed, plain, "indexes.sql")
	c.Run("flip", "there")
	c.Run("finish", "there", "--yes")
	play(t, routed, plain, "indexes.sql")
	c.Run("reconcile")
}
