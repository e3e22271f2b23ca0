package shape

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

func TestAValueHasItsBinaryFormOnlyIfItFits(t *testing.T) {
	t.Parallel()
	for oid, c := range map[uint32]struct{ fit, unfit []string }{
		pgtype.Int2OID:    {[]string{"0", "-1", "-32768", "32767"}, []string{"32768", "", "1.0"}},
		pgtype.Int4OID:    {[]string{"-2147483648", "256"}, []string{"2147483648"}},
		pgtype.Int8OID:    {[]string{"-9223372036854775808", "9223372036854775807"}, []string{"9223372036854775808"}},
		pgtype.VarcharOID: {[]string{"", "é "}, nil},
		pgtype.UUIDOID:    {[]string{"00112233-4455-6677-8899-aabbccddeeff"}, []string{"0011"}},
		pgtype.NumericOID: {nil, []string{"1"}}, // 1 and 1.0 are equal
	} {
		for _, text := range c.fit {
			value, fits := Binary(oid, text)
			back, known := Text(oid, value)
			require.True(t, fits && known, text)
			require.Equal(t, text, back)
		}
		for _, text := range c.unfit {
			_, fits := Binary(oid, text)
			require.False(t, fits, text)
		}
	}
}

func TestRowsWithDifferentKeysHaveDifferentNames(t *testing.T) {
	t.Parallel()
	seen := map[string]bool{}
	for _, key := range [][][]byte{{[]byte("ab"), []byte("c")}, {[]byte("a"), []byte("bc")}, {[]byte("abc"), {}}, {{0}, {0, 0}}, {{0, 0}, {0}}} {
		name := RowName("west", "public.stock", key)
		require.False(t, seen[name])
		seen[name] = true
		table, back := SplitRowName(name)
		require.Equal(t, "public.stock", table)
		require.Equal(t, key, back)
	}
}

func TestAKeyIsSpeltTheSameInEveryProtocol(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		value  []byte
		format int16
		oid    uint32
		want   string
	}{
		{[]byte("7"), pgtype.TextFormatCode, 0, "7"},
		{[]byte("+007"), pgtype.TextFormatCode, pgtype.Int8OID, "7"},
		{[]byte{0, 7}, pgtype.BinaryFormatCode, pgtype.Int2OID, "7"},
		{[]byte{0, 0, 0, 0, 0, 0, 0, 7}, pgtype.BinaryFormatCode, pgtype.Int8OID, "7"},
		{[]byte("7.0"), pgtype.TextFormatCode, pgtype.NumericOID, ""},
		{[]byte{0x40, 0xe0, 0, 0}, pgtype.BinaryFormatCode, pgtype.Float4OID, ""},
		{nil, pgtype.TextFormatCode, 0, ""},
	} {
		text, ok := paramText(&wire.Query{Params: [][]byte{c.value}, ParamFormats: []int16{c.format}, ParamOIDs: []uint32{c.oid}}, 0, pgtype.Int4OID)
		require.Equal(t, c.want != "", ok, c)
		require.Equal(t, c.want, text, c)
	}
}

func TestATriggerIsAStampOnlyIfItAssignsTheTime(t *testing.T) {
	t.Parallel()
	for body, columns := range map[string][]string{
		"NEW.At := now(); -- why\n NEW.\"seenAt\" = CURRENT_TIMESTAMP;": {"at", "seenAt"},
		"NEW.at := pg_catalog.transaction_timestamp();":                 {"at"},
		"NEW.at := now() + interval '1 day';":                           nil,
		"NEW.at := clock_timestamp();":                                  nil,
		"NEW.at := now(); NEW.n := 1;":                                  nil,
		"NEW.note := 'a\n-- b'; NEW.at := now();":                       nil,
		"/* -- */ NEW.n := 1;\n NEW.at := now();":                       nil,
		"IF NEW.n < 0 THEN NEW.at := now(); END IF;":                    nil,
		"RETURN NEW; NEW.at := now();":                                  nil,
		"NEW.at := now(); INSERT INTO ledger VALUES (NEW.n);":           nil,
		"NEW.at := now() FROM ledger;":                                  nil,
		"NEW.at := now(); EXCEPTION WHEN others THEN NEW.at := now();":  nil,
		"": nil,
	} {
		require.Equal(t, columns, readStamp("BEGIN "+body+" RETURN NEW; END"), body)
	}
}

func TestOnlyAComparisonCannotFail(t *testing.T) {
	t.Parallel()
	for expression, want := range map[string]bool{
		"n": false, "n > 0 AND state = 'open'::text": false, "n IS NULL": false, "1000 / n": true, "note::int": true, "abs(n) > 1": true,
	} {
		n, err := analyze.ParseExpression(expression)
		require.NoError(t, err)
		require.Equal(t, want, mayFail(n), expression)
	}
}
