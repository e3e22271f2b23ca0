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

func TestATriggerIsAStampOnlyIfItAssignsOrRaises(t *testing.T) {
	t.Parallel()
	for body, assignments := range map[string]int{
		"NEW.n := 1; -- why\n NEW.note = 'x';":                     2,
		"IF NEW.n < 0 THEN RAISE 'only %', OLD.n; END IF;":         1,
		"IF a THEN IF b THEN NEW.n := 1; END IF; END IF;":          1,
		"IF a THEN NEW.n := 1; ELSE NEW.n := 2; END IF;":           -1,
		"IF a THEN RETURN NULL; END IF;":                           -1,
		"IF a THEN RETURN NEW; END IF; NEW.n := 1;":                -1,
		"RAISE NOTICE 'n';":                                        -1,
		"INSERT INTO ledger VALUES (NEW.n);":                       -1,
		"NEW.n := count(*) FROM ledger;":                           -1,
		"NEW.note := current_user;":                                -1,
		"NEW.note := 'a;b';":                                       -1,
		"NEW.n := 1; EXCEPTION WHEN others THEN NEW.n := 2;":       -1,
		"FOR i IN 1..2 LOOP NEW.n := NEW.n + 1; END LOOP;":         -1,
		"PERFORM pg_notify('stock', ''); NEW.note := 'announced';": -1,
	} {
		w := newWriter(&Statement{}, &Table{Columns: []*Column{{Name: "n"}, {Name: "note"}}}, nil)
		found := w.readStamp("BEGIN "+body+" RETURN NEW; END", nil)
		if assignments < 0 {
			require.ErrorIs(t, w.err, errTrigger, body)
		} else {
			require.NoError(t, w.err, body)
			require.Len(t, found, assignments, body)
		}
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
